# Spark's RESTORE after a VACUUM could break the table

Bug 1905, found by the model that wrote VACUUM, in Spark's source.

**How it showed.** Spark restored a version whose data files still existed, and whose deletion vector VACUUM had deleted. The table could then not be read.

**Cause.** Spark checks only data files. The Spark of our tests refuses a version that is older than the retention, so it also takes a retention that was lengthened since.

**Fix.** An expired deletion vector stays as long as its data file does. It holds positions, and no values. So a version that passes Spark's check is whole.

**What stays.** With `spark.sql.files.ignoreMissingFiles`, Spark checks nothing, because its user has asked for that. Only deleting the old commits would stop it, and
[that is no safe default](../vacuum-by-proof.md#a-restore-by-another-engine).

**Test.** `sparks_restore_after_vacuum_finds_its_deletion_vectors` in `tools/reproductions/vacuum.py`.

**Cost.** Small files stay for longer. One that the log forgets meanwhile stays until Spark's own VACUUM.
