# Losses on 47 machines

**The question.** On one machine, a loss from 60% of the job onwards adds at most 0.5 s. There the survivors inherit the lost worker's cores, and
the network is free. What does it cost on 188 workers of 64 MiB on 47 machines, where 0.2.0 paid 8.5 s and the target is 2? And where does a clean
night's time go there? 47 machines are the fewest that can be compared with [the earlier runs](release-nights.md).
