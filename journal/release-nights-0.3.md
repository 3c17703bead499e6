# The nights before 0.3.0

**The question for separate machines.** [The last run on 800 workers](losses-on-47-machines.md#800-workers) was far slower than `120d17b`'s on other machines, and its second leader passed its cap. Is 0.3.0 slower than 0.2.1 on the same machines?
And do the fixes for a new leader and for slow owners work there? Only 200 machines can hold the 38.4 billion rows.

**The prediction, made beforehand.** The cost model gives 30.5 s for this night. On 188 workers of these VMs it gave 26.4 s, and we measured 31.4 to 35.2. So we expect 36 to 41 s for a clean night.
