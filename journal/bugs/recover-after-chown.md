# `recover` took a folder for a copy after `chown -R`

Bug 1010, found by an independent model tester of the fixes for old disks.

**How it showed.** It exited with 1 for the survivor of two machines, until it was given `--trust-copies`.

**Cause.** The fix of bug 805 recorded a file's change time, to notice restores that overwrite files.

**Fix.** [The new marker](recover-vouched-for-a-backup.md#a-backup-that-was-restored-in-place) notices those without it.

**Test.** `recover_accepts_the_survivor_after_chown` in `tools/reproductions/vouching.py`.

**Cost.** None of its own.
