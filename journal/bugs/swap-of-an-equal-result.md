# The retry of a rewrite skipped partitions whose files kept their names

Bug 372, in the fix of [bug 285](folder-rewrite-erased-new-files.md).

**How it showed.** A query removed duplicates from its own folder, and its result was equal to that of its last run. It was killed just before its first swap.
The retry swapped nothing and exited with 0, so the duplicates stayed.

**Cause.** A swap counts as made if the partition has a file of the name that was staged. Equal results have equal names.

**Fix.** If the old partition has that name, the new one gets an empty hidden folder with a random name, which the receipt lists in place of the file.

**Test.** The case of bug 372 in `tools/reproductions/output.py`.

**Cost.** One more look at each partition of such a rewrite, and an empty folder in those that keep a file's name.
