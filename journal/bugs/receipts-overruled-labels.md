# A refill followed the receipts' numbers against the order of the requests

Bug 1110, found by an independent model tester of the fixes to request ids.

**How it showed.** After `rm -r out/*`, older rows replaced a correction, with exit 0. The fix of 935 widened it.

**Cause.** A request that was first delivered into the emptied folder met no later rows, and got a higher number than its correction. So the two orders could still disagree.

**Fix.** If the job and the partition both have a rank, that decides.

**Test.** `a_refill_keeps_a_correction_that_was_written_before_the_older_request` in `tools/reproductions/late_results.py`.

**Cost.** Requests that the cluster has forgotten are still ordered by their receipts.
