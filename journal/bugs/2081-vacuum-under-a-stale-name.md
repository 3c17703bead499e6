# VACUUM under an Iceberg table's stale name deleted its later files

Bug 2081, found by an independent model tester of lake tables.

**How it showed.** A table was registered under a new name and written there. A VACUUM of the old name deleted the files of the new commits.

**Cause.** Only a different UUID made the folder count as shared, and both entries have the same.

**Fix.** VACUUM [follows each metadata file to its parent](../vacuum-by-proof.md#two-entries-of-one-table), and keeps all that another line of commits has.

**Test.** `vacuum_keeps_what_another_entry_of_an_iceberg_table_has`, and `a_commit_that_has_lost_a_race_keeps_no_erased_row` for the other side, in `tools/reproductions/vacuum.py`.

**Cost.** VACUUM reads the snapshots of each such line. An abandoned one keeps its files until its metadata files are deleted.

**An entry without a commit** has no file, so [only a catalog knows of it](2750-second-entries-and-pruned-metadata.md). VACUUM asked only about its own namespace, for fear of the cost and of one broken table. It now also lists the others, and
loads up to 1,000 of their tables, those of the same name first. It skipped one that failed, [at first](3163-a-failure-hid-a-second-entry.md). That takes two calls for each namespace of the catalog, whenever files have expired.
The test is `vacuum_keeps_the_version_of_an_idle_entry_in_another_namespace`.

**No fix exists for an idle entry in another catalog.** Registering it changes no byte in the folder or in our catalog, so a VACUUM that spares its files spares those of every table. Iceberg has `gc.enabled=false` for
this. That case is the expected failure in `tools/reproductions/lake_limits.py`.
