# VACUUM under an Iceberg table's stale name deleted its later files

Bug 2081, found by an independent model tester of lake tables.

**How it showed.** A table was registered under a new name and written there. A VACUUM of the old name deleted the files of the new commits.

**Cause.** Only a different UUID made the folder count as shared, and both entries have the same.

**Fix.** VACUUM [follows each metadata file to its parent](../vacuum-by-proof.md#two-entries-of-one-table), and keeps all that another line of commits has.

**Test.** `vacuum_keeps_what_another_entry_of_an_iceberg_table_has`, and `a_commit_that_has_lost_a_race_keeps_no_erased_row` for the other side, in `tools/reproductions/vacuum.py`.

**Cost.** VACUUM reads the snapshots of each such line. An abandoned one keeps its files until its metadata files are deleted.
