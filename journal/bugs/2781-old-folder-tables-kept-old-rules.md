# Folders that 0.4.0 declared were not read by Spark's rules

Bug 2781. It was found by an independent model tester of the Spark dialect, during the work on 0.5.

**How it showed.** After an upgrade, such a table still counted a `backup/` subfolder and blank lines, and misread TIMESTAMP partitions.

**Cause.** The rules hang on an option of the remembered path, which 0.4.0 did not write.

**Fix.** A statement of the Spark dialect adds the option to a remembered path that has the shape which that dialect wrote: the format first, and `schema`. The default dialect reads the table as before, since its users may have written the same options. A table without declared columns, and a view of a path, have no such shape, and must be made again.

**Test.** `a_folders_table_that_0_4_0_declared_follows_spark` in `spark_upgrades.py`.

**Cost.** See bug 2841. A table that the default dialect of 0.4.0 declared with those options is also read by Spark's rules in the Spark dialect.
