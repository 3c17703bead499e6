# The new doubts refused ordinary prices and gaps

Bug 963, found by an independent model tester of the input fixes.

**How it showed.** A count or a filter of prices with both 12.5 and 12.50 failed. So did `""` in the place of an array, the map key `NA` with `null=NA`, and the text `{x} hi` beside objects. No release had it.

**Cause.** The fixes of bugs 769, 772 and 784 were too broad.

**Fix.** Counts, casts and comparisons with numbers are allowed, and `3.00` or a minus rules out versions. A marker in the place of an array or an object is NULL, a key never is, and a string hides objects only if it is JSON.

**Test.** `ordinary_prices_and_gaps_are_not_refused` in `tools/reproductions/sampled_types.py`.

**Cost.** None.

**A wrong guess.** At first `SELECT *` and `max` of such a column stayed refused. They now are only for a pair like 1.1 and 1.10. Any other pair fails just a statement that groups or matches by the column.
