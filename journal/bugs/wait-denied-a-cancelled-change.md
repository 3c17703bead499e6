# `job wait` said that a cancelled change was never accepted

Bug 1112, found by an independent model tester of the fixes to request ids.

**How it showed.** It exited with 2. The fix of 729 caused it.

**Cause.** A revoked claim without a record had no outcome.

**Fix.** Its outcome is a cancellation.

**Test.** `job_wait_knows_a_change_that_was_cancelled_between_its_jobs` in `tools/reproductions/restarts.py`.

**Cost.** None.
