# A Spark that compares partition times as text keeps inserted rows

Bug 1332, found by the model that fixed [bug 1329](rewritten-local-time-not-replaced.md), of which it is the rest.

**How it showed.** A Spark logged partition times without an offset, and compared them as text. Its dynamic overwrite left the rows that Tidewater had inserted into that partition.

**Cause.** Inserted instants are logged with an offset, as the protocol recommends, so the two texts differ.

**Fix.** The insert is [refused until its spelling is stated](../safe-output-defaults.md). Until then the advice was that such a Spark should set `spark.databricks.delta.dynamicPartitionOverwrite.parsePartitionValues`, or overwrite with a condition.

**What failed.** Logging new files as the table does was built. Readers in other zones then moved those instants by hours, which was bug 1089.

**Test.** `spark_replaces_a_local_time_partition_that_tidewater_added_to` in `tools/reproductions/lakes.py`.

**Cost.** None.
