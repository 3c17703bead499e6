# Small inserts took every inode

Bug 2665, found by an independent model tester.

**How it showed.** With 97% of the bytes free, queries failed, no worker could write its log, and `table drop` exited with 4.

**Cause.** The reserve of the log had only bytes.

**Fix.** It also has 1,024 inodes, or a quarter of all. A disk that is into those counts as being as far into the reserve of bytes, so saves, repair, placement and the alert for free disk all see it.

**Test.** `tools/reproductions/inodes.py`, and the unit test in `crates/data/storage/src/reserve.rs`.

**Cost.** `cluster status` shows such a disk as full, while `df` without `-i` does not.
