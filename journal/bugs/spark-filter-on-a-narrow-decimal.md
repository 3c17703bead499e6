# The plug-in kept rows that Spark skips in a file with a narrower decimal

Bug 467, found by comparing the plug-in with Spark alone.

**How it showed.** A file had 1.25 as DECIMAL(5, 2), and its table called the column DECIMAL(20, 2). With `price < 42949672.96`, Spark counted no row, or failed if the
file stored decimals as bytes. The plug-in counted the row.

**Cause.** Spark wraps the constant into the file's type before it skips row groups, and so loses rows that pass the filter.

**Fix.** The check of the footers looks for a constant with more digits than the file's decimal, and the aggregation then falls back to Spark.

**Test.** `test_a_filter_that_overflows_the_decimal_of_a_file_is_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** The answer is now Spark's, which can lack rows that pass the filter. With `spark.sql.parquet.filterPushdown` off, the job is pushed down and has them.
