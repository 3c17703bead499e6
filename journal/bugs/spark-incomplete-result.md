# The plug-in took whatever files Spark found for a job's whole result

Found while checking the fixes for 0.2.1.

**How it showed.** If Spark's listing of the result's folder lacked files, the query succeeded without their rows. A stale listing of a
shared staging folder could do that, or an application's `mapreduce.input.pathFilter.class`. The test removes the files instead.

**Cause.** Nothing compared what Spark reads back with what the job has written.

**Fix.** The rows in the footers of the listed files must add up to the job's count. Otherwise the job counts as failed, and Spark runs the
aggregation. A file that disappears after the listing already failed the query.

**Test.** `test_a_result_is_not_used_if_spark_does_not_find_all_of_it` in `spark/tests/test_storage_settings.py`.

**Cost.** The driver reads the footer of each file of a result, 16 at a time.
