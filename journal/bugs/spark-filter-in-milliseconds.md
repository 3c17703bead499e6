# The plug-in kept rows that Spark skips in a file of milliseconds

Bug 465, found by comparing the plug-in with Spark alone.

**How it showed.** A file had the timestamp 00:00:01 in milliseconds. With `ts < '… 00:00:01.0005'`, or with `<>`, Spark counted no row and the plug-in counted it.

**Cause.** Spark rounds the constant down to the file's unit before it skips row groups, and so loses rows that pass the filter.

**Fix.** The check of the footers looks for such a column under such a filter, and the aggregation then falls back to Spark.

**Test.** `test_a_filter_that_spark_rounds_to_milliseconds_is_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** Over files in milliseconds, such a filter now runs in Spark, and `ts < current_timestamp()` usually is one. The answer is Spark's, which can lack
rows of that one millisecond. With `spark.sql.parquet.filterPushdown` off, neither applies.
