# A shared CTE computed a cast for rows that no reader cast

Bug 2291, found by an independent model tester of plans.

**How it showed.** One reader of a CTE took its cast for the rows that were numbers, and another only the ids of the rest. With three filters in the CTE the job failed, and with one it succeeded.

**Cause.** A CTE that is stored once has every column that any reader needs, for every row that any reader keeps. That was so for those with an aggregation, a window or a limit too, also in 0.3.1.

**Fix.** Only the part below the last steps that can fail is shared, and each reader computes those itself. A selective join, which is shared only for speed, is not shared if a column deeper in it can fail.

**What stays.** A shared aggregation computes its calls' arguments for every group that any reader keeps. Not sharing it would scan its input once for each reader, for nearly any `sum(a * b)`.

**Test.** `a_cte_that_is_used_twice_does_not_fail_for_rows_that_no_reader_casts` in `tools/reproductions/plans.py`.

**Cost.** Such columns are computed once for each reader, and their operands are stored in their place.
