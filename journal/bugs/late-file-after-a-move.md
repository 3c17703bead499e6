# The late file of a killed rewrite was deleted after a copy or a move

Bug 374, in the fix of [bug 341](late-file-of-a-killed-rewrite.md).

**How it showed.** A rewrite was killed with another program's file in its staging folder. Then the output's parent was copied to another place, or the partition was renamed.
The next export that replaced partitions removed the record, and a later one deleted the file.

**Cause.** An old partition with another inode counted as not swapped, and a missing partition as deleted.

**Fix.** Both count as doubtful. The file stays, and exports that replace partitions fail and name it.

**Test.** The case of bug 374 in `tools/reproductions/output.py`.

**Cost.** If the partition really was deleted, its late file must be deleted by hand too.
