# A late refill kept a later request from being delivered

Bug 1116, found by an independent model tester of the fixes to request ids.

**How it showed.** `job wait` exited with 1. The fix of 981 caused it.

**Cause.** A refill had no order, so its files were judged by their times.

**Fix.** It is a late delivery, with the log position and the time of its first job.

**Test.** `a_late_refill_does_not_block_a_later_request` in `tools/reproductions/timed.py`. Since 0.4.1 the refill is [refused](../replaced-tests.md#all-changes-from-040-to-041).

**Cost.** None.
