# When a recovery has succeeded

**Problem.** Given only the folder of a worker that had missed the last save, `recover` put the old table in `tables/`, called it committed, warned, and exited with 0. A script would load it.

**Decision.** `recover` already knew when its logs might be behind. That is now an error, and every table then goes under `unconfirmed/`, so that nothing in `tables/` is ever in doubt.

That made the old test too blunt. It asked for the logs of all failure domains but one, so two intact logs of four would have failed, although that is just the cluster that needs recovery.
A save is confirmed only once the barrier entry after it is committed, so a majority records the save as committed. The logs are therefore complete if the missing ones are no majority, or if they are all in one of several domains.
The second condition stays for the cluster whose majority was on the lost machine.

**What remains.** [Some old backups](bugs/recover-vouched-for-a-backup.md) cannot be told from a current folder.

**Test.** `a_folder_that_may_have_missed_a_save_gives_only_unconfirmed_tables`.

## Which runs add up

**Problem.** Runs add up so that the folders need not be on one machine at one time. But a collected log says nothing about what the cluster did later, and
[a rehearsal's logs](bugs/rehearsal-vouched-for-a-recovery.md) vouched for a real recovery.

| Option | Verdict |
|---|---|
| Count only the folders of this run, or the others only on the operator's word | Leaves no hole, but the manual's loop over machines could never exit with 0 as it is written. A flag that every such loop must pass would protect nobody |
| Count earlier runs only in a run without `--data` | A rehearsed loop ends in just such a run |
| Drop earlier runs when a worker is collected twice | Misses a rehearsal that left out the survivor, and refuses to fetch again a file that was damaged in transit |
| Do not keep a log whose worker was running | Survivors of a real loss are often still running |
| An age limit | Collecting terabytes takes as long as the gap to be detected |
| **A success retires its collections as soon as another follows** | Chosen. A finished recovery needs nothing more, so what follows is another one |

A success in one machine's own output does not retire its part of a merge, so the record names the output folder by its inode and birth time.

**What no fix can see (bug 1151).** Take members A, B and C, with A down, and compare two histories.

1. The cluster stops. B is collected, with exit code 1. C is lost, B's disk is unplugged, and A is collected.
2. The cluster stops. B is collected, with exit code 1. B and C start again and confirm a save. Both are lost, and A is collected.

A's folder and the output are the same in both. The first must end with 0, or runs do not add up, and so the second does too.
`an_abandoned_recovery_does_not_vouch_for_a_member_that_stayed_down` shows it.
