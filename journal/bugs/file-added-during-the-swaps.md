# Rewriting a partition from itself deleted a file that was added during the swaps

Bug 243, which the fix of [bug 285](folder-rewrite-erased-new-files.md) left.

**How it showed.** A query read a folder of 200 partitions and replaced them. A file that another program added after the client had checked the partitions,
and before it had swapped that one, was deleted unread, with exit code 0.

**Cause.** Other programs take no lock, and a file system cannot swap a folder on condition that it is unchanged.

**Fix.** The client lists each partition before it checks it. After the swaps, and again just before it deletes the old folders, it moves any other name from the old
folder to the new one. The query has not read such a file, so the outcome is that of adding it after the rewrite.

**Test.** `a_file_that_is_added_during_the_swaps_of_a_rewrite_is_kept` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Three more listings of each partition. Such a file is missing between the swap and its move, and a kill in between was [bug 341](late-file-of-a-killed-rewrite.md).
A file that is overwritten under its old name in that moment is not noticed. That is [bug 245](late-writer-of-a-plain-folder.md).
