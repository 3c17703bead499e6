# A staging folder that was moved during a clean-up lost the only copy of some rows

Bug 499, which the fix of [bug 496](clean-up-raced-by-a-link.md) caused.

**How it showed.** The staging folder of a half-done rewrite, or a folder above it, was renamed while another export examined it. That export emptied it, so the rewrite could not be finished.

**Cause.** The clean-up read the records by their paths, took missing ones for spent, and then deleted through the handle, which had followed the rename.

**Fix.** After it has read them, it checks that the path still leads to the open folder, and that the folder's change time is the same.

The [intent record](../replacing-partitions.md) at first dropped this check with its test. The check of the path is back, since a rename of the parent hides the record in the same way.

**Test.** The case of bug 499 in `tools/reproductions/output.py`.

**Cost.** One `lstat` for each old staging folder that has a record. One that has just changed is left to the next export.
