# What was mounted in a partition just before its swap was deleted

Bug 520, which the fix of [bug 515](mount-point-in-a-partition.md) left.

**How it showed.** Another folder was mounted on a hidden folder of a partition, after the check and before the swap. The export deleted its files, and exited with 0.

**Cause.** A client's removal of its own staging folder does not stop at a mount point.

**Fix.** After its swaps, a client looks for mount points in its staging folder, and leaves the folder if there is one. A later export removes it once that has been unmounted.

**Test.** The case of bug 520 in `tools/reproductions/output.py`.

**Cost.** The old partitions are listed once more.
