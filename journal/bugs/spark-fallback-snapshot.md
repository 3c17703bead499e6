# The fallback to Spark read a newer Iceberg snapshot than its query

Bug 88 of the audit of `bdc434ae`.

**How it showed.** If a job failed after a commit to its table, one query mixed two snapshots.

**Cause.** The fallback planned the aggregation as a new query, and Spark refreshes a new query's tables.

**Fix.** It is planned with no refresh. It is not looked up in Spark's cache either, which may have been filled since from another version.

**Test.** `test_the_fallback_reads_the_iceberg_snapshot_that_was_planned` in `spark/tests/test_table_formats.py`.

**Cost.** None.
