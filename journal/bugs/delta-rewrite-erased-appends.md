# Rewriting a Delta table from itself erased commits that were made meanwhile

Bug 284, found while checking the fixes for 0.2.1.

**How it showed.** A query read a Delta table and wrote back to it with `--replace-partitions`, as a compaction or a running total does. Rows that
another writer appended in between were removed with the old files, and both commands exited with 0. It is [bug 1](replacing-a-table-erased-inserts.md)
in a Delta table.

**Cause.** A commit removed whatever its partitions held by then. That is serializable only if its rows do not depend on theirs.

**Fix.** The output is opened before the query's tables are. If the query reads it, the commit compares the files and the deletion vectors of the
partitions that it replaces with those of that first snapshot, and fails if they differ. Changes of other partitions do not matter.

**Test.** `rewriting_a_delta_partition_keeps_what_was_appended_meanwhile` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Such a commit reads the log once more. It also fails if the other writer only compacted the partition, or if the query did not read that partition,
or if another writer has meanwhile cleaned the first snapshot's files out of the log.
`job wait --output` needed [a check of its own](job-wait-erased-commits.md).
