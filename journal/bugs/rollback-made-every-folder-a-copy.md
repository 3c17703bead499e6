# After a rollback, every data folder counted as a copy

Bug 1161, found by an independent model tester of recent fixes. The fixes of bugs 805 and 1150 caused it.

**How it showed.** An upgrade was rolled back, and 0.3.0 compacted its log. A bare majority then could not restart into the next upgrade, and `recover` of all folders exited with 1.

**Cause.** 0.3.0 leaves [the origin marker](recover-vouched-for-a-backup.md) alone, so it named a record that the log no longer had, as after a restore.

**Fix.** The marker also has its commit index. A log that has committed more is later than the marker, and so is no restore. A worker that starts from a copy revokes the markers
that it finds, since its log will soon pass them. Trusting the restart marker was rejected, because it would help neither `recover` nor a worker that has rebooted.

**Test.** The case of this number in `tools/reproductions/vouching.py`.

**Cost.** A backup that is both made and restored in place during the rollback goes unnoticed, as in 0.3.0.
