# The plug-in dropped a `repartition` or `coalesce` that Spark keeps above an aggregation

Bug 85 of the audit of `bdc434ae`.

**How it showed.** After `repartition("k").distinct()` one `k` was in several partitions, and `coalesce(1).groupBy(...)` wrote several
files.

**Cause.** Spark adds no shuffle if the input's partitioning suits the keys, so the result keeps it. The plug-in assumed that nothing could
observe a repartitioning.

**Fix.** The input is planned with its repartitioning, and the aggregation stays in Spark if that plan's partitioning satisfies the keys.
This is Spark's own test, so it covers aliases, ranges and buckets.

**Test.** `test_rows_are_in_the_partitions_in_which_spark_has_them` in `spark/tests/test_unchanged_jobs.py`.

**Cost.** Those aggregations run in Spark, including a `GROUP BY` on a bucketed table's bucket columns.
