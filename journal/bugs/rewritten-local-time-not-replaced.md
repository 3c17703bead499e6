# Spark's overwrite kept the rewritten rows of a local time

Bug 1329, found by an independent model tester of the fixes to input. 0.3.0 has it, and the fix of [bug 1090](times-returned-from-a-saved-table.md) brought it back.

**How it showed.** After a DELETE or an OPTIMIZE, a dynamic overwrite left old rows beside the new. That Spark logged partition times without an offset, and compared them as text.

**Cause.** The rewritten files logged their instant with an offset.

**Fix.** With `writer_zone`, a new file takes the local time of the files that its commit removes, if that means the same instant and none of them has it with an offset.
INSERT OVERWRITE still logs offsets, since that is how a table is prepared for `--replace-partitions`.

**Rejected.** Undoing the fix of 1090, which moved times by hours. Spelling every new file as the table does would take the offsets from inserted instants, as in bug 1089.

**Test.** `spark_replaces_a_local_time_partition_that_tidewater_rewrote` in `tools/reproductions/lakes.py`.

**Cost.** Such a Spark still does not replace a file that has an offset, as those of an INSERT, an INSERT OVERWRITE and an export do.
