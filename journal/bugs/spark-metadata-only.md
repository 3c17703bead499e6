# The plug-in ignored `spark.sql.optimizer.metadataOnly`

Bug 462, found by comparing the plug-in with Spark alone.

**How it showed.** With that setting on, Spark's `max(p)` and `DISTINCT p` of a partition column include partitions that have no rows. The plug-in's did not.

**Cause.** Spark's rule for the setting runs after the plug-in's, and no longer found the aggregation.

**Fix.** With the setting on, an aggregation that reads only partition columns is left to Spark.

**Test.** `test_an_empty_partition_counts_if_spark_answers_from_the_list_of_partitions` in `spark/tests/test_answers.py`.

**Cost.** With the setting on, `count(*)` of a partitioned table also runs in Spark.
