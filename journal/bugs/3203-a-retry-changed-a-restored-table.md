# A statement's retry changed a Delta table that was restored from a backup

Bug 3203, found by an independent model tester.

**How it showed.** The client died after its commit, the folder was put back from a copy, and the retry committed again over later rows.

**Cause.** The request's record named the write only by the table's UUID, which a backup shares.

**Fix.** It also names the write's data folder, as for an export, and a retry takes the write over only if that folder exists. A Delta
write without rows has an empty one until its commit. After a rejected commit the attempt first takes the folder out of the record, which the
cluster grants only if no other attempt may have committed, and then removes it.

**Test.** `a_retry_does_not_change_a_delta_table_that_was_restored_from_a_backup` in `tools/reproductions/undone_writes.py`.

**Cost.** One more log entry after a conflict. An attempt that has followed another leaves the files of a rejected commit to VACUUM. If VACUUM has
removed a killed attempt's files, the retry exits with 4. An Iceberg write that adds no file is still named by the UUID alone.

**What remains.** If an Iceberg table's older metadata file is registered again, the killed attempt's files are still there and its receipt is
not. The table and the cluster are then as after a kill just before the commit, whose retry must commit. Only the abandoned metadata file differs, and
a catalog also leaves one after a commit that failed. No fix was tried. `undone_writes.py` has the expected failure.
