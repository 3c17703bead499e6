# RESTORE of an Iceberg table took back a partitioning from long before

Bug 3060, found by an independent model tester of lake tables.

**How it showed.** A table had gone from months to days. After RESTORE to a snapshot of `rewrite_manifests`, over 100 commits back, it was partitioned by months, and Spark's overwrite of each day deleted the month.

**Cause.** Once the snapshot's metadata file had left the log, the partitioning was guessed from the newest manifest with added files, whichever snapshot had added them.

**Fix.** `past_definition.rs` follows the logs of earlier metadata files while those exist. Without the file, it accepts only the table's sole partitioning, or that of rows which the snapshot itself has added. Otherwise RESTORE
is refused, and says how to get the rows back.

**Test.** `restore_does_not_guess_the_partitioning_of_an_old_snapshot` in `tools/reproductions/lake_restores.py`.

**Cost.** One more read for each 100 commits back. A table that deletes its old metadata files, and has had two partitionings, cannot be restored to an old snapshot without new rows.
