# Folders that 0.4.0 declared were not read by Spark's rules

Bug 2781. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** After an upgrade, such a table still counted a `backup/` subfolder and blank lines, and misread TIMESTAMP partitions.

**Cause.** The rules hang on an option of the remembered path, which 0.4.0 did not write.

**Fix.** A statement of the Spark dialect adds the option to a remembered path that has the shape which that dialect wrote: the format first, and `schema`. The default dialect reads the table as before, since its users may have written the same options. A table without declared columns, and a view of a path, have no such shape, and must be made again.

**Test.** `a_folders_table_that_0_4_0_declared_follows_spark` in `spark_upgrades.py`.

**Cost.** See bug 2841. A table that the default dialect of 0.4.0 declared with those options is also read by Spark's rules in the Spark dialect.

**Later.** The shape does not prove the dialect ([bug 2841](2841-default-table-taken-for-sparks.md)), so for Parquet and JSON the added option is now `rules=unknown`, which fails if Spark would read other files. A lasting view of the Spark
dialect that lacks [the comment of its types](2143-a-view-changed-its-types.md) is from 0.4.0, and its bare paths get that option too. They also fail if Spark would type a partition column otherwise, as it does `month=01`.
Giving them Spark's rules outright would have changed the rows of a view that was written with `FROM 'path'`. The tests are `a_view_of_a_path_that_0_4_0_made_follows_spark` and
`old_views_and_tables_that_both_dialects_read_alike_keep_working`.

**Tables without columns.** Those are remembered as a bare path, byte for byte as `CREATE TABLE t LOCATION 'path'` of the default dialect is, so no rule can give both their own rows. At first we left them, since the same refusal
would hit every table of the default dialect that has `month=01` or a subfolder, and making that again would not help. Now it does help: a new table whose folder the dialects read differently is remembered with `#format=parquet`,
which 0.4.0 reads too. So the Spark dialect reads a bare path by `rules=unknown`. The price is a second listing in `CREATE TABLE … LOCATION`, and that an old table of the default dialect with such a folder must be made again before
the Spark dialect reads it. The tests are `a_folders_table_without_columns_that_0_4_0_declared_follows_spark` and `a_new_table_of_a_bare_path_is_read_alike_in_both_dialects`.

**Bug 3162.** An independent model tester found that an old view over `month=01` was refused even by a query that never reads `month`. The types were compared when the folder was listed. A differing type now fails only the queries
that use its column. The test is `old_views_and_tables_that_both_dialects_read_alike_keep_working`.
