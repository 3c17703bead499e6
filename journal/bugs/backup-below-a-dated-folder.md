# A restored table gained a column from a folder above its backup

Bug 946, found by an independent model tester of the operator's tools.

**How it showed.** `table put t backups/day=2027-01-09/t` added `day`.

**Cause.** Any input takes partitions from its whole path.

**Fix.** `table put` takes none if it is given a plainly named folder that holds only exported files. Ignoring all given folders was rejected, since `scans/day=…` would lose its column.

**Test.** `a_restore_from_a_dated_folder_has_the_tables_columns` in `tools/reproductions`.

**Cost.** It left [bug 1160](backup-named-like-a-partition.md), a backup whose own folder is named `day=…`.
