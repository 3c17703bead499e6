# The plug-in counted across buckets if two functions had the same distinct values

Bug 472, found by comparing the plug-in with Spark alone.

**How it showed.** With `spark.sql.requireAllClusterKeysForDistribution` on, `count(DISTINCT n), sum(DISTINCT n)` still differed from Spark's over the
table of [bug 464](spark-distinct-by-bucket.md).

**Cause.** The setting demands exactly the bucket columns, and the plug-in listed the column once for each function.

**Fix.** The test for the buckets ignores the setting.

**Test.** `test_distinct_values_that_spark_finds_by_bucket_are_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** With the setting on, the same DISTINCT aggregates stay in Spark as with it off.
