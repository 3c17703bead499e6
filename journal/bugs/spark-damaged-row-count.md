# The plug-in counted the rows of a file whose footer was damaged

Bug 461, found by comparing the plug-in with Spark alone.

**How it showed.** The row counts in a local file's footer were changed from 50 to 49. Spark failed, by the `.crc` file, and the plug-in's `count(*)` gave 49.

**Cause.** The footers were read through Hadoop, which detects the damage, only if the job read a stored column.

**Fix.** They are read for every job.

**Test.** `test_a_damaged_footer_that_spark_detects_is_not_counted` in `spark/tests/test_answers.py`, and
`test_a_damaged_iceberg_footer_that_spark_detects_is_not_counted` in `spark/tests/test_table_formats.py`.

**Cost.** An aggregation that reads no stored column now starts with the Spark job over the footers that all others have. This was not timed.
