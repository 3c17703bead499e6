# A job can fail at its time bound while every worker keeps losing runs

Bug 383, which [an earlier fix](workers-that-keep-losing-runs.md) left. [A later change](../finding-lost-runs.md) has fixed it, except for long tasks on disks that keep losing half of their runs.

**How it shows.** In the simulator's seed 9331, each of three workers loses half of its runs every few seconds for as long as jobs run. A job can then fail at its time bound, with a message that names the lost run.
With the same kinds of fault and other random numbers, that happened in 2 of 150 runs, and in 25 of 30 with tasks that take ten times as long.

Smaller losses can be enough. With no other fault, ten times the usual input and seven disks that each keep losing 3% of their runs, 19 of 150 seeds failed. With 0.3%, none of 60 did.

So `jobs_succeed_while_every_worker_keeps_losing_runs` is deterministic, but about one in 60 changes of that seed's timing will make it fail.

**Cause.** A run has one copy, so a job ends only if a stage is made and read between two losses.

**Why it is open.** It needs replicas of these runs. [Copies](../copying-runs.md) are made only of runs that are small for their cost, and the test still fails with them.

These changes to the scheduler were tried, for a job whose losses are widespread. None was kept. Each row compares the same seeds, with lost runs as the only fault.

| Change | Seeds | Failed without it | Failed with it |
|---|---|---|---|
| Start the latest stage's tasks first | 600 | 15 | 14 |
| Let a task return to a worker that found its input lost | 1,500 | 25 | 23 |
| Recompute only the lost run, and not all of its reader's inputs | 600 | 15 | 23 |
| Recompute all of the holder's runs in place of those inputs | 1,800 | 44 | 18 |
| The same, with losses of 3% and ten times the input | 300 | 29 | 40 |

The last helps only if a disk loses much at once. Otherwise it discards good runs.

**Test.** `jobs_of_long_tasks_succeed_while_every_worker_keeps_losing_runs` in `tools/sim/tests/seeds.rs` is expected to fail.

**Cost.** None, as there is no fix.
