# A partition with a mounted file is replaced, and its staging folder stays

Bug 521, which the fix of [bug 515](mount-point-in-a-partition.md) left. It is open.

**How it shows.** A single file is mounted in a partition. The partition is replaced, although one with a mount point should be refused. The mounted file is unharmed,
but no export removes the staging folder until it is unmounted. A read-only btrfs snapshot in a hidden folder of the partition keeps the staging folder too.

**Cause.** The check looks only for folders that are mount points, and the removal ends at the first entry that it cannot delete.

**Why it is not fixed.** No attempt has been made. It costs only disk space.

**Test.** The case of bug 521 in `tools/reproductions/output.py`, which is expected to fail.

**Cost.** None, as nothing has changed.
