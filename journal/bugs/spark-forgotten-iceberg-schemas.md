# The plug-in read the wrong field of an Iceberg file if the table had forgotten its history

Bug 275, found by varying [bug 18](spark-iceberg-column-names.md).

**How it showed.** A column was added, filled and dropped, `expire_snapshots` ran with `clean_expired_metadata`, and the column was added
again. The plug-in then returned the dropped values, where Spark has NULL. A column that was renamed and renamed back was NULL in some files
after such an expiry. So was the partition column of imported files, once the table's name mapping was unset.

**Cause.** Tidewater finds a field by its name, and the plug-in judged from the table's metadata that this finds the right id. It noticed
expired schemas only by a gap in their ids. Iceberg reuses the id of an equal schema, so there need be no gap.

**Fix.** Before the job, Spark's tasks read each file's footer through the table's own `FileIO`. The aggregation falls back unless the name
and the id find the same field, or both find none and the partition does not supply the value.

**Test.** `test_iceberg_files_whose_history_the_table_has_forgotten_are_read_by_id` in `spark/tests/test_table_formats.py`.

**Cost.** A job on Iceberg is now preceded by a Spark job that reads every footer, as [one on Parquet or Delta is](spark-contradicting-schema.md).
That was not timed, and was run only with Hadoop's `FileIO`.
