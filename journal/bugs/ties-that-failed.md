# A window failed for a column that the query never named

Bug 921, found by an independent model tester of the SQL fixes.

**How it showed.** `row_number()` failed if another column of FROM had two types in two files, a late value in a CSV file or nanoseconds in an INT96, or was a failing expression below a union or an aggregate.

**Cause.** The fix of bug 621 read every column to break ties, and knew of failures only in the expressions just above a scan or a join.

**Fix.** A column that can fail gives way to its sources through every operator, and a scan is lenient about what only ties read. See [breaking ties](../breaking-ties.md).

**Test.** `a_window_does_not_fail_for_a_column_that_the_query_never_names` in `tools/reproductions`. `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** At first a late value or an INT96 still failed such a job until the cluster was finalized ([bug 953](lenient-columns-before-finalize.md)). A value that is too long to sort still does.
