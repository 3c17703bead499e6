# The plug-in missed a setting that changed between planning and running

Bug 468, found by comparing the plug-in with Spark alone.

**How it showed.** After `explain()`, a job set a rebase mode to LEGACY or turned `spark.sql.caseSensitive` on, and then ran the query. Spark's scan followed the new
setting, and the plug-in the old one.

**Cause.** The plug-in checked the settings for reading Parquet only while the query was planned. Spark's scan reads them when its RDD is made.

**Fix.** They are checked whenever the files are listed, which is at both moments.

**Test.** `test_a_setting_that_changes_between_planning_and_running_applies_as_in_spark` in `spark/tests/test_answers.py`.

**Cost.** None.
