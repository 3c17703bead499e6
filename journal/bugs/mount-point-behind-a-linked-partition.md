# A linked partition was refused for a mount point in its target

Bug 519, which came from the fix of [bug 515](mount-point-in-a-partition.md), and was never released.

**How it showed.** A partition was a symbolic link to a folder with a hidden mount point. `--replace-partitions` exited with 2, and said that it would delete those files.

**Cause.** The search for mount points followed the link, which neither the swap nor the removal does.

**Fix.** A partition that is a link is not searched.

**Test.** The case of bug 519 in `tools/reproductions/output.py`.

**Cost.** One more `stat` for each replaced partition.
