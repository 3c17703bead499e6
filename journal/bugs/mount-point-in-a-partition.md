# Replacing a partition deleted what was mounted in it

Bug 515.

**How it showed.** Another folder was mounted on a hidden folder of a partition. `--replace-partitions` deleted all of its files, exited with 0, and left a staging folder that no export could remove.

**Cause.** A mount moves with the folder above it, and the removal of the old partition descended into it.

**Fix.** Such a partition is refused before any swap. The clean-up of other clients' staging folders stops at a mount point too. Both need Linux 5.8, which first reports mount points.

**Test.** The case of bug 515 in `tools/reproductions/output.py`.

**Cost.** Each replaced partition is listed once more.
