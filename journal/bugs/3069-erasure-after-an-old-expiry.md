# VACUUM kept the files of a snapshot that another engine had expired long before

Bug 3069, found by an independent model tester of lake tables.

**How it showed.** PyIceberg wrote a file, and expired its snapshot after a DELETE. Over 100 commits later, VACUUM kept the file with the erased row, as not known to be the table's.

**Cause.** VACUUM looked for expired snapshots only in the metadata files of the current log.

**Fix.** For each manifest list in the folder that is still unknown, it finds the metadata file of that sequence number by bisection in the whole chain of logs, and treats that file's snapshots like the others.
Reading every file of the chain would be simpler, but one stray list would then cost each VACUUM a read of the table's whole history.

**Test.** `vacuum_erases_the_files_of_a_snapshot_that_another_engine_expired_long_ago` in `tools/reproductions/lake_restores.py`.

**Cost.** A few reads for each stray manifest list. If the old metadata files have been deleted, the files are still kept and listed.
