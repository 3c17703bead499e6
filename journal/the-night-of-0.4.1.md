# The night of 0.4.1 on 800 workers

**The question, written first.** [The last timing](twice-the-limit.md) came before the ledger of disk space, the jobs that wait for absent workers, and the new rules for preemption and blame.
Does the worst of three bad nights still take 0.7 of 0.4.0's time? A job that waits for a worker that never returns could have undone the gain, and only the full size has shown such things before.

**The smallest cluster that answers it.** The same as then: 200 machines of four cores, each with four workers of 64 MiB, and 38.4 billion rows in two replicas. The seed is new. The scripts are rehearsed on seven machines.

**The prediction.** Nothing changes by more than the noise, since a job waits only where the lost workers are many or hold the only replica.

## The answer

**The worst of three bad nights took 57.2 s, against 94.7 for 0.4.0. That is 0.60, and meets the target of 0.7.** It misses the 52 s that the target stood for, and the aim of 36, on machines that were a third slower than the last ones.
Each figure is one run. 0.4.0's worst night also declared four live workers dead, and without that night the ratio of the worst ones is 0.79. By the means of the bad nights it is 0.67.

These are seconds from the command's start to its saved output. The new build was `ddbc15e3`, in a cluster that was not finalized. The builds took turns on the same folders, and all workers were restarted before each night but the first.
A lost machine was paused for the rest of its night, at the same share of its build's clean night. The two of a pair shared no file. All nine results had the reference digest, and no worker of the new build passed 53.1 MiB.

| Night | 0.4.0 | New | Ratio | The loss came after | Workers excluded |
|---|---|---|---|---|---|
| Clean | 69.2 | **53.0** | 0.77 | | 9; 0 |
| The leader's machine lost halfway | **94.7** | **57.2** | 0.60 | 35; 26 | 3; 0 |
| Two machines lost halfway | 72.6 | 51.6 | 0.71 | 35; 26 | 8; 0 |
| Two machines lost at three quarters | 64.7 | 47.1 | 0.73 | 52; 39 | 9; 0 |

**By chance, one of 0.4.0's two machines that were lost halfway was the leader's,** so that night was harder than the new build's. The new build's night without a leader also declared one live worker dead.
Its last night was confirmed with a file in two replicas, and all others in three.

**Did the later fixes cost time?** The clean night took 35 s before. So we built `2c64c1ce` again, the build of that timing, and it took 48.9 s on these machines. The new build's four nights lie on both sides of that, three of them with losses.
One night cannot exclude a cost of up to a tenth, but the step from 35 to 53 s is mostly the machines'.

## Where the time goes

The same work took Tidewater 70 to 74 core-seconds a machine, against 55 on the last machines. So the limit, [counted as before](twice-the-limit.md#where-the-time-goes), is about 24 s here in place of 18.
With the tunnels and the kernel, a machine used 122 core-seconds, which no schedule fits in under 33 s.

Times count from the first task, which came after 1.0 s. The three figures are half of the machines, 90%, and the last. Repeated work counts too.

| Stage | 0.4.0, clean | New, clean | New, the leader lost | Why the last were last, in the new build |
|---|---|---|---|---|
| Map | 30.4, 35.5, 40.4 | 15.3, 35.2, 44.8 | 14.9, 46.5, 51.9 | The first pass ended after about 6 s. The rest is 459 splits that were read again, as 32 workers were judged slow one after another |
| Merge of the distinct values | 52.2, 52.8, 53.7 | 44.8, 45.9, 46.7 | 48.4, 49.7, 52.5 | Waiting for those splits, and the late owners' parts |
| Distinct | 56.6, 61.8, 64.7 | 47.9, 49.0, 50.3 | 53.3, 53.8, 54.3 | Waiting for the merges |
| Merge of the groups | 61.8, 63.8, 66.5 | 49.6, 50.4, 50.4 | 53.9, 54.3, 54.4 | Waiting for those |
| Group, with saving | 67.1, 67.2, 67.3 | 51.6, 51.6, 51.7 | 55.7, 55.8, 55.9 | By 0.1 s, on a machine that lost half of its cores to its host |

This is the new build's clean night.

| Seconds | Mostly | Tidewater computes | Tunnels, kernel and waiting for the disk | Taken by the host | Idle | Received, MB/s | Slots in use, of 4 |
|---|---|---|---|---|---|---|---|
| 0 to 6 | Map | 67% | 15% | 5% | 13% | 0 | 3.9 |
| 6 to 20 | Merge | 31% | 36% | 8% | 24% | 165 | 3.7 |
| 20 to 35 | Merge and distinct | 32% | 30% | 7% | 31% | 114 | 3.3 |
| 35 to 47 | Distinct, and the repeated merges | 38% | 27% | 7% | 29% | 105 | 2.8 |
| 47 to 52 | The last two stages | 14% | 19% | 5% | 61% | 54 | 1.3 |

## What stands in the way

**Slow sources.** Eight machines lost over a quarter of their cores to their hosts. Every merge reads from every machine, so a merge's slot waited 25% of its time for its last transfers, against 10% on the even machines, and 45% with its window full.
A slow machine's runs are mapped again elsewhere, but the verdicts were still coming at 37 s, and each one holds up the merges that need those runs. Earlier verdicts are the next thing to try.

## Wrong guesses

The prediction held for the ratio. We had not expected the seconds to differ by half between two visits, and only the old build's night told us that it was no regression. Carry the last timed build on every visit.

The visit cost 300 core-hours, and its rehearsal 2.
