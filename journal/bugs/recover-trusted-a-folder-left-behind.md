# `recover` trusted a folder that a move had left behind

Bug 1007, found by an independent model tester of the fixes for old disks.

**How it showed.** It exited with 0 and an old table, from such a folder or from a backup that was restored in place.

**Cause.** The fix of bug 805 knows a copy only by its inodes, which both keep.

**Fix.** A log is also possibly old if another records a later recovery epoch of its worker.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** A worker that died just before it recorded its own epoch needs `--trust-copies`.

## A move within one machine (bug 1150)

Found by a model fixer, from reading.

**How it showed.** As above, if the copy was started on the same machine with no reboot.

**Cause.** The restart marker matched the copy, so it began no new epoch.

**Fix.** A copy always restarts as after a reboot.

**Test.** The case of this number in `tools/reproductions/vouching.py`.

**Cost.** In a bare majority, a worker whose folder was copied waits for another member, or for `--trust-disk`. If no surviving log heard of the new
epoch, the folder that was left behind is still an old backup that nothing betrays.
