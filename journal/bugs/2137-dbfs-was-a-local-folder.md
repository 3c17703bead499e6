# `dbfs:/mnt/scans` was a local folder

Bug 2137. It was found by an independent model tester of the Spark dialect.

**How it showed.** A table at such a location was empty, or was written below the working directory.

**Cause.** Only `://` was taken for the end of a scheme. Hadoop takes any colon before the first slash.

**Fix.** One function turns every location into a path, by Hadoop's rule.

**Test.** `a_location_in_dbfs_or_hdfs_is_no_local_folder` in `tools/reproductions/spark_scripts.py`.

**Cost.** None.
