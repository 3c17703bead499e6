# `recover` brought back a dropped table

Bug 820, found by an independent model tester of recorded histories.

**How it showed.** All workers stopped just after a `DROP TABLE`, and the leader's disk was lost.

**Cause.** No barrier followed a drop, so no other disk recorded its commit.

**Fix.** A drop is confirmed as a save is.

**Test.** `a_confirmed_drop_outlasts_a_recovery` in `tools/reproductions/old_disks.py`.

**Cost.** One more log entry for each drop, which waits for a second failure domain.
