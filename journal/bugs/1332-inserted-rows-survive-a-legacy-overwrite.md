# A Spark that compares partition times as text keeps inserted rows

Bug 1332, found by the model that fixed [bug 1329](rewritten-local-time-not-replaced.md), of which it is the rest.

**How it showed.** A Spark logged partition times without an offset, and compared them as text. Its dynamic overwrite left the rows that Tidewater had inserted into that partition.

**Cause.** Inserted instants are logged with an offset, as the protocol recommends, so the two texts differ.

**Fix.** The insert is [refused until its spelling is stated](../safe-output-defaults.md). Until then the advice was that such a Spark should set `spark.databricks.delta.dynamicPartitionOverwrite.parsePartitionValues`, or overwrite with a condition.

**What failed.** Logging new files as the table does was built. Readers in other zones then moved those instants by hours, which was bug 1089.

**Test.** `spark_replaces_a_local_time_partition_that_tidewater_added_to` in `tools/reproductions/lakes.py`.

**Cost.** None.

**A table without times.** An empty table shows no local times, so its first insert was not refused. It now is if the table's first or last commit names a Delta before 3.3. We did not refuse every table of another
engine: `--output` takes no options, so it could never fill a table that a current Spark has created. A current Spark that has been set to log local times and to compare them as text leaves no trace of that in an
empty table. `the_first_times_in_a_table_of_an_old_spark_need_a_stated_spelling` in `tools/reproductions/lake_definitions.py` shows the rule, with an edited log.

That refusal would not end it either. A Spark can be given those settings after any insert, also into a table that Tidewater has created, and it then keeps the rows of a Spark with the defaults too. Only refusing every time as a
partition's value would.
