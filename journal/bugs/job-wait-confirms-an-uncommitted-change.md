# `job wait` confirmed a change that never committed

Bug 709, found by an independent model tester who checked a record of clients' requests.

**How it showed.** It exited with 0 for the first job of an UPDATE whose client had been killed.

**Cause.** It only warned if the statement was still open, or its outcome unknown.

**Fix.** It waits for the statement's outcome, and exits by that. See [one outcome for a statement](../one-outcome.md).

**Test.** `job_wait_does_not_confirm_a_change_that_never_committed` in `tools/reproductions`.

**Cost.** After a client's death, `job wait` without a destination takes up to 15 s more, and exits with 4.
