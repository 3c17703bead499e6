# `job wait` gave up on a change that started again

Bug 1111, found by an independent model tester of the fixes to request ids.

**How it showed.** It exited with 4 while the client went on to commit. The fix of 729 caused it.

**Cause.** The claim passed to the successor at once, and the statement's record only with its next job.

**Fix.** The record passes with the claim, and the client renews its lease while it waits for its rivals. See [the journal](../attempts-and-refills.md).

**Test.** `job_wait_follows_a_healthy_change_to_its_successor` in `tools/reproductions/restarts.py`.

**Cost.** None.
