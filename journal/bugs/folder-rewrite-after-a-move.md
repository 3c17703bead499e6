# Rewriting a folder from itself erased another that had been moved to its place

Bug 293, found while checking the fixes for 0.2.1.

**How it showed.** While a query rewrote a folder from itself, another program moved a newer folder to its place, or to that of an outer partition. If the newer
files were older than the command, they were deleted unread, with exit code 0.

**Cause.** The check of [bug 285](folder-rewrite-erased-new-files.md) goes by change times, and a rename advances only that of the folder that it moves.

**Fix.** The check of the output also notes the inode of each folder that holds the innermost partitions. A partition in another folder counts as changed.

**Test.** `rewriting_a_folder_keeps_another_that_has_been_moved_to_its_place` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** `--replace-partitions` lists the outer levels of partitions once more.
