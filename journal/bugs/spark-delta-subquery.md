# With the plug-in, a subquery could see another Delta version than its query

Bug 84 of the audit of `bdc434ae`.

**How it showed.** While a writer committed, `sum(x)` and `(SELECT sum(x) ...)` of one table differed in one row.

**Cause.** Spark optimizes a subquery by itself, before Delta chooses one snapshot for the whole query. The plug-in had by then listed the
subquery's files from a snapshot of its own.

**Fix.** Such an aggregation stays in Spark. Rewriting it later from the outer plan was rejected: by then Spark has also rewritten its
distinct and decimal aggregates, which the translation assumes it has not.

Delta also pins no snapshot below a write to an Iceberg table, or with `spark.databricks.delta.stats.skipping` off. There the plug-in
listed one scan's files while planning and Spark the other's when the query started, so an `INSERT` stored sums of two versions in one row.
An aggregation now stays in Spark if its query has more than one such scan.

**Test.** `test_a_subquery_is_not_given_a_delta_snapshot_of_its_own` and
`test_scans_that_delta_does_not_pin_are_not_given_snapshots_of_their_own` in `spark/tests/test_table_formats.py`.

**Cost.** An aggregation of a Delta table in a scalar, `IN` or `EXISTS` subquery runs in Spark. One in a `FROM` clause is still pushed down,
unless the query has several Delta scans that are not pinned.
