# A file that was written just before a swap was lost after a kill, or counted twice

Bug 341. Its first half was part of [bug 245](late-writer-of-a-plain-folder.md), and the fix of [bug 243](file-added-during-the-swaps.md) caused the second.

**How it showed.** A query read a plain folder and replaced its partitions. Between the last check of a partition and its swap, another program

- added a file, and the client was killed just after the swap. The file stayed in the staging folder, which a later export removed.
- renamed a file. The client took it for a new one, and kept it beside the result. Its rows counted twice, with exit code 0.

**Cause.** Only the client's memory said which files it had checked, and any other name counted as new rows.

**Fix.** Before its swaps the client writes the names and the folders' inodes to `swaps-1` in the staging folder. No client removes such a folder while it has other files
than those, not even one of release 0.2.0. If it has none, any later export to that parent does. The next export that replaces partitions of that folder moves the other files back, before it lists its input and again under the lock.
A file is moved only if the old partition still has every file that was checked and, after a kill, the new one has exactly the files that were swapped in.
Otherwise its rows may be there already, or may have been replaced. It is then left where it is, and exports that replace partitions fail and name it, until it has been moved or deleted.

**Tests.** `a_killed_rewrite_keeps_a_file_that_is_added_just_before_its_swap` and `a_rewrite_does_not_double_a_file_that_is_renamed_just_before_its_swap` in
`tools/reproductions/output.py`, and `a_late_file_is_moved_back_only_if_its_rows_cannot_be_there` in `crates/programs/client/src/output/late_files.rs`.
The clean-up has `what_a_killed_rewrite_staged_is_removed_unless_it_has_a_late_file` in `folder.rs` beside it.

**Cost.** A new file in the staging folder, three syncs, and two more listings of the output's parent. A late file of a rewrite that was killed during its swaps stays in the staging folder,
and readers miss it, until the same user next replaces partitions of that folder. No file is moved by the record of another user, since it could be forged.
