# An overwrite of a `USING hive` table deleted its other partitions

Bug 2138. It was found by an independent model tester of the Spark dialect.

**How it showed.** An overwrite that Spark applies only to the partitions with rows replaced the whole table.

**Cause.** Without a LOCATION, any word after USING was accepted and dropped, though the format decides what an overwrite means.

**Fix.** Only listed formats are accepted. A partitioned table of Hive's format needs a LOCATION.

**Test.** `an_overwrite_of_a_table_using_hive_keeps_other_partitions` in `tools/reproductions/spark_scripts.py`.

**Cost.** `USING orc` and `USING avro` are refused without a LOCATION too.
