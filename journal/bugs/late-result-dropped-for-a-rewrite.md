# A late result was dropped for a rewrite of older rows

Bug 932, found by an independent model tester of recorded histories.

**How it showed.** `job wait` exited with 0, and its rows never reached the table. The fix of 689 caused it.

**Cause.** Any later replacement was taken to make the result needless. One that had read the table would have written other rows after it.

**Fix.** Such a replacement leaves no label, so the late delivery fails.

**Test.** `a_late_result_is_not_dropped_for_a_rewrite_of_older_rows` in `tools/reproductions/late_results.py`.

**Cost.** None.
