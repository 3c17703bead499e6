# A staging folder that could not be reached failed a Spark query

Found while checking the fixes for 0.2.1.

**How it showed.** If `spark.tidewater.stagingDir` was not a valid path, or its file system's connector was missing, the query failed
instead of falling back to Spark.

**Cause.** Only an `IOException` led to the fallback, and Hadoop throws unchecked exceptions for these.

**Fix.** Any failure to parse or create the folder counts as a failure of Tidewater.

**Test.** `test_a_staging_folder_that_cannot_be_reached_falls_back` in `spark/tests/test_storage_settings.py`.

**Cost.** None.
