# A table of the default dialect was taken for one of Spark's

Bug 2841. It was found by an independent model tester of the fix of bug 2781, during the work on 0.4.1.

**How it showed.** With `#format=parquet&schema=…`, the Spark dialect left out the table's subfolders.

**Cause.** Any path with its format first and a `schema` counted as one that 0.4.0 had written for Spark.

**Fix.** Only the exact options of 0.4.0 count, and a new table with those remembers its format last.

A Parquet or JSON table that the default dialect of 0.4.0 declared with exactly those options cannot be told from Spark's. So the Spark dialect now refuses either if Spark would read other files than Tidewater.

**Test.** `a_new_table_of_the_default_dialect_keeps_its_rules` and `a_table_of_the_default_dialect_of_0_4_0_keeps_its_rules` in `spark_upgrades.py`.

**Cost.** A table that the Spark dialect of 0.4.0 declared, and that has a subfolder such as `backup/`, must be declared again. With the same files, both kinds are still read by Spark's rules for the zone of a TIMESTAMP partition
and the case of a JSON key.
