# A long task never ended while leaders kept changing

Bug 833, found by an independent model tester of the known issues.

**How it showed.** With the leader killed every few seconds, one long task on an elastic worker started again for ever.

**Cause.** A new session cancelled every running attempt.

**Fix.** A worker offers its running attempts to a new leader, which [continues those that it could have started itself](../resuming-attempts.md).

**Test.** `a_long_task_ends_although_the_leader_keeps_changing` in `tools/reproductions/limits.py`, and those in `crates/control/scheduler/tests/faults/resuming.rs`.

**Cost.** One more event in format 13.

**Since then.** A new leader [continues a pass](../space-at-full-size.md), which `a_pass_that_outlasts_each_leader_ends` tests. A worker now names the passes of its running attempts too, and a new leader continues those of the pass that it has adopted
(`tasks_of_a_pass_that_outlast_each_leader_end`, and one more field in format 15). Fragments still start again: their worker knows neither the other fragments nor how the task was divided.

A leader that had just restarted did not wait for elastic workers, and [declined their late offers](../resuming-attempts.md#offers-that-come-late) for tasks that awaited a retry. Both are fixed.
