# `recover` trusted a folder that a move had left behind

Bug 1007, found by an independent model tester of the fixes for old disks.

**How it showed.** It exited with 0 and an old table, from such a folder or from a backup that was restored in place.

**Cause.** The fix of bug 805 knows a copy only by its inodes, which both keep.

**Fix.** A log is also possibly old if another records a later recovery epoch of its worker.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** A worker that died just before it recorded its own epoch needs `--trust-copies`. A backup that is restored in place,
with no reboot since it was made, still passes as current.
