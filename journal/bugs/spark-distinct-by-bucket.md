# The plug-in counted distinct values across buckets, where Spark counts within each

Bug 464, found by comparing the plug-in with Spark alone.

**How it showed.** A table was declared as bucketed by `n`, over files that were bucketed by another column. Spark's `count(DISTINCT n)` counted a value once in
each bucket, and the plug-in's once in all.

**Cause.** Spark trusts the buckets for the arguments of a DISTINCT aggregate as it does for the keys, and the plug-in looked only at the keys.

**Fix.** Such an aggregation is left to Spark.

**Test.** `test_distinct_values_that_spark_finds_by_bucket_are_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** A table that is bucketed as it declares loses the pushdown of these aggregations too, for which Spark does not shuffle the distinct values.
Over any other table the answer is now Spark's, which is too high.
