# When a recovery has succeeded

**Problem.** Given only the folder of a worker that had missed the last save, `recover` put the old table in `tables/`, called it committed, warned, and exited with 0. A script would load it.

**Decision.** `recover` already knew when its logs might be behind. That is now an error, and every table then goes under `unconfirmed/`, so that nothing in `tables/` is ever in doubt.

That made the old test too blunt. It asked for the logs of all failure domains but one, so two intact logs of four would have failed, although that is just the cluster that needs recovery.
A save is confirmed only once the barrier entry after it is committed, so a majority records the save as committed. The logs are therefore complete if the missing ones are no majority, or if they are all in one of several domains.
The second condition stays for the cluster whose majority was on the lost machine.

**What remains.** [Some old backups](bugs/recover-vouches-for-a-snapshot.md) cannot be told from a current folder.

**Test.** `a_folder_that_may_have_missed_a_save_gives_only_unconfirmed_tables`.

## Which runs add up

**Problem.** Runs add up so that the folders need not be on one machine at one time. But a collected log says nothing about what the cluster did later, and
[a rehearsal's logs](bugs/rehearsal-vouched-for-a-recovery.md) vouched for a real recovery.

| Option | Verdict |
|---|---|
| Count only the folders of this run, or the others only with a plain flag | Leaves no hole, but the manual's loop over machines could never exit with 0 as it is written. A flag that every such loop must pass would protect nobody |
| Count earlier runs only in a run without `--data` | A rehearsed loop ends in just such a run |
| Drop earlier runs when a worker is collected twice | Misses a rehearsal that left out the survivor, and refuses to fetch again a file that was damaged in transit |
| Do not keep a log whose worker was running | Survivors of a real loss are often still running |
| An age limit | Collecting terabytes takes as long as the gap to be detected |
| A success retires its collections as soon as another follows | Chosen first, and since deleted. It kept the manual's loop as it was, but [missed a rehearsal that failed](bugs/abandoned-recovery-vouched.md) |
| An id that the runs of one recovery share | Needs no clock, but must be given before the first disk is unplugged, and a fixed id in a script is a plain flag again |
| **The operator states since when the cluster has saved nothing** | Chosen. A script takes the time as it starts, so it is safe to repeat word for word. A person can give it afterwards |

The first choice held to the rule that the loop of 0.3.0 must still exit with 0. That bought availability with safety: no rule that reads only the folders can be right.
`--stopped-since` replaced three kinds of record in the output, and the output's own identity.

## The exact rules

The manual of 0.4.0 leaves out these details.

A save whose log entry has not reached a second machine exits with 4, although `table list` may already show it. Giving a running member another
`--failure-domain` meanwhile does not help. A folder also counts as a copy if a backup was restored over it, or if another log shows that its worker
ran on elsewhere. An earlier run's log counts if it was collected at or after `--stopped-since`, and no other log has been written since. `recover`
cannot see saves that reached only the lost folders. So if the cluster runs again, even briefly, the next recovery needs a later time. The table files
of earlier runs are always reused. In the output, names are percent-encoded, as are the underscores of one that a table format reserves, such as
`_delta_log`. A backup of a worker that no log shows upgraded from release 0.3.0 is as hard to notice as a snapshot.
