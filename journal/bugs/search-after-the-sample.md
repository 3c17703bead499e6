# The search after the sample stopped early, and failed on pruned files

Bug 966, found by an independent model tester of the input fixes.

**How it showed.** `[1]` and then `[2.5]` failed, and numbers after one word were text. A half-written file in a pruned partition failed a correlated subquery. No release had these.

**Cause.** The search wanted one value of each part, and passed on any error.

**Fix.** It wants as many values as for a column. It leaves a damaged file for the scan to report.

**Test.** `the_search_after_the_sample_neither_stops_early_nor_fails` in `tools/reproductions/sampled_types.py`.

**Cost.** None.

**What was rejected.** Searching only the files that pruning leaves. A key of another partition would then bind to the outer table, as in bug 926.
