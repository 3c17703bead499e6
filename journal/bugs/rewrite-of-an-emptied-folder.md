# A rewrite brought back the partitions of a folder that had been left empty

Bug 498, which the fix of [bug 490](rewrite-of-a-removed-partition.md) left.

**How it showed.** A query read a plain folder and replaced its partitions. Another program deleted or moved out all of them meanwhile, which may be just one.
If the folder had no receipt, the export wrote them again and exited with 0.

**Cause.** An empty folder is replaced by one rename, which came before any check.

**Fix.** Such a rewrite first looks whether a partition that it would write has gone.

**Test.** The case of bug 498 in `tools/reproductions/output.py`.

**Cost.** A rewrite reads the start of the folder's listing once more.
