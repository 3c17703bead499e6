# The nights before 0.3.0

**The question for separate machines.** [The last run on 800 workers](losses-on-47-machines.md#800-workers) was far slower than `120d17b`'s on other machines, and its second leader passed its cap. Is 0.3.0 slower than 0.2.1 on the same machines?
And do the fixes for a new leader and for slow owners work there? Only 200 machines can hold the 38.4 billion rows.

**The prediction, made beforehand.** The cost model gives 30.5 s for this night. On 188 workers of these VMs it gave 26.4 s, and we measured 31.4 to 35.2. So we expect 36 to 41 s for a clean night.

## 800 workers

The build was `800c3468`. There were four workers of 64 MiB on each of 200 four-core VMs, and the input had two replicas. 0.2.1 made the table and ran first. We then killed every worker and started 0.3.0 on the same folders, and all 800 were
up 6 s later. A lost machine was paused for the rest of its night. Each figure is one run from submit to saved output, and all six had the reference digest.

| Seconds | 0.2.1 | 0.3.0 | The leader's peak in 0.3.0, MiB |
|---|---|---|---|
| Clean | 54.7 | 54.7 | 27 |
| Two machines lost after 34 s | 65.6 | 54.2 | 30 |
| The same two lost after 44 s | Not run | 55.4 | |
| The leader's machine lost after 33 s | Not run | 68.2 | 50.5 |

- **A loss now costs under a second, where it cost 10.9.** That is 17% off the bad night, and not the 40% that we wanted. The clean night has gained nothing, and the target of 30 s is missed.
- **There was no regression from 0.2.1.** We had suspected one because `120d17b` once took 40.7 s. We did not run that commit here, so either the machines or an earlier release explain the difference.
- **The new leader keeps its cap,** and read only 0.8% of the input again. Its night had taken 125 s, with another loss. It still costs 13.5 s. It was elected about a second after the loss, but every running task starts again.
  The old leader peaked at 62.3 MiB when it woke up, which is close to the cap.
- **The prediction was 25 to 34% too low,** so by our own rule of 20% the projections below do not count as good. The merge ends after 42 s in both releases, at about 115 MB/s for each machine.
- One machine's disk filled in the two nights whose logs we read, and its workers were excluded. 0.2.1 also excluded four workers in each night.

## Two more questions

1. What does a loss cost on the scale model, which has Larkspur's proportions? Only waves have been tried there with a loss since 0.2.0. That takes 47 machines, to compare with the earlier runs.
2. Does the spot night still stay within 1.5 clean nights, now that repair starts sooner? On our busy machine it took 1.6 to 2.2. That takes 16 small machines.

### The scale model

There were 47 workers of 1,800 MiB, 9.024 billion rows in three replicas, and disks limited to 125 MiB/s. The build and the order were as above, and all four nights had the reference digest.

| Seconds | 0.2.1 | 0.3.0 |
|---|---|---|
| Clean | 66.8 | 68.8 |
| One machine lost after 57 s | 75.6 | 72.9 |

**A late loss costs 4.1 s in place of 8.9, but the clean night costs 3% more, so the bad night gains only 4%.** The lost machine's input has been read again 6 s after the loss, by the few machines that have its other replicas.
Scattering the input would shorten that, and we did not build it. The rest of the night is the disks: 46 s to read the input and 20 to read the runs back.

## The projections

The cost model gave 65.3 s for the scale model, 25.6 for 188 workers and 30.5 for 800. The measured times are 1.05, 1.38 and 1.79 times those. The model assumes links of 1.25 GB/s, and these VMs have about a quarter of that, which
they pay for with their own cores. That is probably most of the error on small workers, but we did not refit the model to show it.

| The rollup | The model | Times 1.05 to 1.79 | A bad night |
|---|---|---|---|
| 40 TB on 800 machines | 258 s. That of 0.2.1 gives 272 | 272 to 463 s | 6% more, as on the scale model: 288 to 491 s |
| 100 TB on 200 machines, from their disks | 2,177 s | 38 to 65 minutes | |

The model cannot be asked about S3 without a sample there. By hand, each machine would write and read 313 GiB of runs, which takes 22.4 minutes. Its link needs 11 minutes and its cores 15. With the model's errors that is 24 to 40 minutes,
against a target of 25.

## The spot night

16 machines of two cores ran `bench/spot.py` with 160 million rows, at `800c3468`. The shared night took 84.9 s. We took the time of the night alone, which only places the other statements, from the earlier run.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Seconds | 112.9 | 115.3 | 120.9 | 102.7 | 113.9 |
| Times the shared night | 1.33 | 1.36 | 1.42 | 1.21 | 1.34 |

**All five were exact and within the target of 1.5, and no table was lost.** No worker passed 45 MiB, and the client used 16. Between 46% and 77% of the input was read again. The first start of seed 4 never ran a job, because our
loop began it before seed 3's cluster had stopped.
