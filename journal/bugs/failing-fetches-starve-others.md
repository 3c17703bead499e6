# Fetches that keep failing starve the others of their worker

Bug 382, found by random drains among damaged replicas. It stayed open until [the reconciler was redesigned](../one-rule-for-replicas.md).

**How it shows.** A worker lacks a file that two others have intact, and several files whose every copy is corrupt. It does not fetch the first, and a drain that needs it does not end, until the lost table is dropped.
That breaks promise 2.9. Nothing is deleted.

**Cause.** A worker fetches one file at a time, in a fixed order, and tries a failed one again after 5 s. If the failures ahead of a file take that long together, one of them is always due again.

**Why it is open.** A fix let files take turns after a failed fetch: first those that had not been tried, and then those whose retry had been due longest. It passed the test below. But it moved the simulator's timing, and
`jobs_succeed_while_every_worker_keeps_losing_runs` then failed with [bug 383](every-worker-loses-runs.md). So did a version that took turns only after a failed retry. The fix was undone, and needs that bug fixed first.

**Test.** `fetches_that_keep_failing_do_not_hold_up_the_others_of_their_worker` in `crates/control/control/tests/scenarios/repair.rs` is expected to fail.

**Cost.** None, as there is no fix.
