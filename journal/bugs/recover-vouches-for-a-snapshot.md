# `recover` vouches for an old snapshot of a volume

Bug 1158, found by a model fixer as the remainder of [bug 805](recover-vouched-for-a-backup.md). It is open.

**How it showed.** `recover` exited with 0 and an old table, from a member that had missed a save and another whose volume had been rolled back to before it.

**Cause.** A snapshot restores every inode and birth time, by which other copies are known. 0.3.0 recorded neither, so a plain backup of a cluster that was never upgraded is the same.
On a file system without birth times, a restored marker may also get its old inode number by chance.

**Why no fix exists.** Take members A, B and C. C is down from time 1, and B's volume has a snapshot from time 2.

1. At time 2 the power fails, and A is lost. `recover` is given B and C.
2. A and B confirm a save at time 3. A is lost, and B is rolled back. `recover` is given B and C.

In both histories C is as it was at time 1, and B as it was at time 2, in every byte and all metadata. `recover` may also run at the same moment. So its result is the same in both.
The first is the loss of one machine, after which it must exit with 0 and the table of time 2. So it does that in the second.

Recording more cannot help. Whatever A or B writes after time 2 is gone, and C hears nothing. A save that waited for C would stop whenever one member is down.
No folder has the save either: both of its disks have lost it, so only the exit code could differ.

**Rejected.** Asking for the operator's word, as [bug 1151](abandoned-recovery-vouched.md) does. There, `recover` knows which logs are in doubt, and checks the answer against their times.
Here every folder is in doubt, so every recovery would need the same flag, with nothing to check it against. Each success prints the assumption instead, and the promise excludes old backups.
Tolerating one old log would need all three folders of three.

**Test.** `recover_does_not_vouch_for_a_snapshot_of_a_volume` in `tools/reproductions/vouching.py` is expected to fail.
