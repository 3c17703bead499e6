# Rewriting a partition from itself deleted files that were added meanwhile

Bug 285, found while checking the fixes for 0.2.1.

**How it showed.** A query read a folder and wrote back to it with `--replace-partitions`. A file that was added to one of those partitions after the query
had listed it was deleted unread, with exit code 0. It is [bug 284](delta-rewrite-erased-appends.md) in a plain folder.

**Cause.** The swap took no notice of what the query had read.

**Fix.** The check of the output, which comes before the query's listing, notes the file system's time. If the query reads the output, the client
compares that with the change times of each partition to replace and of its files, under the folder's lock, and fails before the first swap.
Comparing listings would have made every replacement list all files first, since it is not yet known then what the query reads.

**Test.** `rewriting_a_folders_partition_keeps_what_was_added_meanwhile` in `crates/programs/cli/tests/storage/publishing.rs`.

The first form of this fix took the swaps of a concurrent attempt at the same request for another writer's. If that attempt was killed half-way, the folder stayed
half rewritten, and the advice to use a new request id would have rewritten some partitions twice. Such partitions are now skipped, which
`a_rewrite_is_finished_although_a_killed_attempt_has_changed_a_partition` in `crates/programs/client/src/output/partitions.rs` tests.

**Cost.** `--replace-partitions` waits for one tick of the file system's clock, a few milliseconds. A `chmod` counts as a change, and a clock that is set back can hide one.
The removal of a whole partition is not noticed. A file that is added between the comparison and the swap is [bug 243](file-added-during-the-swaps.md). `job wait --output` is [bug 291](job-wait-erased-commits.md).
