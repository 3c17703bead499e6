# A job can fail at its time bound while every worker keeps losing runs

Bug 383, which [an earlier fix](bug-workers-that-keep-losing-runs.md) left. It is open.

**How it shows.** In the simulator's seed 9331, each of three workers loses half of its runs every few seconds for as long as jobs run. A job can then fail at its time bound, with a message that names the lost run.
With the same kinds of fault and other random numbers, that happened in 2 of 150 runs, and in 25 of 30 with tasks that take ten times as long.

So `jobs_succeed_while_every_worker_keeps_losing_runs` is deterministic, but about one in 60 changes of that seed's timing will make it fail.

**Cause.** A run has one copy, so a job ends only if a stage is made and read between two losses.

**Why it is open.** Like [bug 152](bug-workers-that-restart-in-turn.md), it needs replicas of runs, which is a change to the shuffle's protocol. That has not been tried.

**Test.** `jobs_of_long_tasks_succeed_while_every_worker_keeps_losing_runs` in `tools/sim/tests/seeds.rs` is expected to fail.

**Cost.** None, as there is no fix.
