# `job cancel` missed a change that was just starting again

Bug 1113, found by an independent model tester of the fixes to request ids.

**How it showed.** It said that the job had ended, and the UPDATE then committed. The fix of 729 caused it.

**Cause.** The command looked the latest id up, and the request moved on before the job was cancelled.

**Fix.** One log entry first revokes all attempts, wherever the claim is by then. A revoked request gets no successor, so the id that is looked up next is final.

**Test.** `a_cancel_that_meets_a_lost_race_stops_the_successor` in `tools/reproductions/timed.py`.

**Cost.** None.
