# Merged subqueries read a column where neither needed it

Bug 2292, found by an independent model tester of plans.

**How it showed.** The count of day 1 and the sum of day 2 each succeeded. Together they failed, for a malformed value of day 1 in the summed column.

**Cause.** Aggregations that differ in their filters share one scan, which read all their columns from all their files. Only expressions were taken to be able to fail.

**Fix.** Over plain files with partition columns, they share a scan only if they have the same filters on those columns, or read the same other columns. The same mistake was in the sharing of a selective CTE, which such tables now do without.

**Test.** `two_subqueries_read_no_column_of_a_partition_that_neither_needs` in `tools/reproductions/plans.py`.

**Cost.** Those queries scan such a table once for each reader again, as in 0.3.1. Lake tables, and tables without partitions, keep the shared scan.
