# A job hung if splits were mapped again while their broadcast was lost

Bug 1184, suspected by an independent model tester from reading the code.

**How it showed.** In the scheduler's model, with the code of 0.3.0, the job reached its time limit and "none of its tasks had a slot". It was not seen with real processes.

**Cause.** `recompute_on` pinned a task that was blocked on a lost file. Its worker dropped the pin for lack of that input, and nothing queued the task again.

**Fix.** Only a ready task is pinned.

**Test.** `splits_that_are_mapped_again_wait_for_a_lost_broadcast` in `crates/control/scheduler/tests/faults/remapping.rs`.

**Cost.** Such a split may return to the worker that had it.
