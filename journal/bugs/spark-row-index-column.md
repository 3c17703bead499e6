# The plug-in read a column that Spark fills with the rows' positions

Bug 471, found by comparing the plug-in with Spark alone.

**How it showed.** A Delta table had 7 in a column named `_tmp_metadata_row_index`. Its sum was 0 in Spark, and 7 with the plug-in.

**Cause.** Spark's reader of Parquet reserves that name for the position of a row in its file.

**Fix.** An aggregation that reads such a column is left to Spark.

**Test.** `test_a_column_that_spark_fills_with_positions_is_left_to_spark` in `spark/tests/test_table_formats.py`.

**Cost.** The answer is now Spark's, which may not be of the stored values.
