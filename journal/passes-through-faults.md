# Passes through faults

**The problems.** On five disks of 90 MiB, a rollup that [ran in passes](passes.md) failed with "the disk is full" after a few restarts. And seed 211 of the simulator missed its
deadline in nested passes, which had been hidden by reporting larger disks.

## Full disks

We guessed that restarted workers had kept the runs of old passes. A record of each disk's runs and files, every second, showed none. It showed that **faults make the disks uneven,** while
the scheduler knew only their sum. When the job failed, four disks were full and the fifth had 20 MiB free.

| Cause | Change |
|---|---|
| Replicas went to the copysets in turn, so nearly every attempt at the result met a full disk | They go to disks with room first. A third replica is not sent to a disk that has refused a write and still lacks room. Repair adds it later |
| A worker's free disk included the log's reserve, so a full one seemed to have 11 MiB | The reserve is subtracted |
| Runs that had been reduced were kept until most disks were full | One full disk frees them |
| A task's failures added up over the passes, until it had 24 | Those of a task that met a full disk are forgotten whenever the job makes room. A job that can make none still fails |

**Real runs do not yet show the gain.** Before the changes one job of 15 with faults failed, when earlier results had left it 135 MiB for 92 MiB of replicas. After them two of two were exact,
which proves little. The first and the third change have scripted tests.

## Nested passes

Seed 211 has 42 GB for exchanges of 23, 15, 9, 6 and 4 GB. The two largest have four ranges each. The first was thrown away when it was 84% written, because a *later* one was
expected to overflow. Then there was room for 1.9 ranges, which was rounded down to one.

| Change | The clients' jobs end after |
|---|---|
| None | Not within the 336 s |
| An exchange that fits is kept and reduced until the room really runs out | 333 s, which is too late for the final checks |
| A pass is rounded up if that takes at most 4.5% of the space | Not within the 336 s |
| Both | 289 s |

The simulator has its small disks again.

**What is left.** Passes are still sized from the sum of the disks, and nested ones still multiply. Admission does not count the result's replicas, so a job whose result fills
nearly all the disks is admitted and can fail.
