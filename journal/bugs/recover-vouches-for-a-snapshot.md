# `recover` vouches for an old snapshot of a volume

Bug 1158, found by a model fixer as the remainder of [bug 805](recover-vouched-for-a-backup.md). It was held to have no fix. The last section says what was wrong with that.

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

## The fix

The proof shows that two histories look alike, and then assumes that the first must exit with 0. That assumption was the mistake: exit code 4 says "unknown", and is true in both.
The tables are exported as before. The exit code is 0 only if the logs suffice with any one of them taken for lost, or with the operator's word.

| Option | Why, or why not |
|---|---|
| `--trust-copies` as the only word | It also switches off the checks that do find copies. Nearly every recovery would carry it, and lose those checks |
| `--not-rolled-back`, which switches off nothing | Chosen |
| Put the tables in `unconfirmed/` | Scripts that load `tables/` would break twice, and the common case would look like a loss |

It costs one flag in nearly every real recovery, since a cluster that has lost a machine seldom has a log to spare. Two volumes that are rolled back together still mislead it, if every other folder
missed the save. No number of logs rules that out, so the success message states the assumption.
