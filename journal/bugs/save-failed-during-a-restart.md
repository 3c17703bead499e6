# A restart failed a save that fitted

Bug 1279, found by an independent model tester of the latest fixes.

**How it showed.** A save of 295 MiB on 600 MiB of disks failed in 3 runs of 4 if the leader was away for 9 s.

**Cause.** The verdict of bug 846 used the space that the new leader had offered, which lacked the absent member's.

**Fix.** It adds the share of absent members.

**A second cause.** The save could also fail because the files of tasks that are redone stayed until the job ends. With `--replicas 2` on three workers, one loss has two thirds of the finished tasks redone.
In a run that failed, the disks held 113, 183 and 183 MiB of files for a result of 295 MiB, so only one had room. This part is older than the verdict: on disks of 180 MiB, 0.3.0 fails in the same way.
At first neither of two fixes was built, since both change what guards a save, and this failure loses nothing:

| Fix | Gain | Risk |
|---|---|---|
| Copy a file that is down to one replica, and keep its task | By estimate 50 MiB of the 184. The restarted worker's own tasks are still redone, because it has forgotten their files | A job's end must wait for copies, and that wait needs its own limits |
| Let the leader name the files to delete | All of it | Workers delete only by the catalog, because a command can arrive after another leader has adopted the file |

**Its fix** is the second of those. While room is short, the leader has each member list its files of the save, waits for the attempts that were running then, and names those that the job does not count on.
The risk is closed by the check before a commit, which is newer than this table. A member obeys only in the session in which it listed, and two holders must vouch for each file in their present sessions. So a late or wrong command costs a task.

**What failed.** Comparing with the most that the job could have without other jobs. The case of bug 846 then failed late in one run of three.

**Test.** `a_save_of_half_the_disks_survives_a_restart` in `tools/reproductions/space.py` no longer failed even before that fix, in six runs. `a_save_that_fits_on_the_survivors_outlives_a_loss`, beside it, failed every time before and never after. See also the last test in `crates/control/control/tests/scenarios/ledger.rs`, and `a_nearly_full_disk_breaks_no_promise` in the simulator.

**Cost.** Three session messages of format 15. While room is short, each member lists its files of a save every 3 s, and a worker that returns with finished tasks may find their other replicas gone.

**That fix first had a hole,** which seed 9120 of the simulator found before any release. A commit had been proposed, and lacked a majority. A holder died, so the scheduler dropped the job's files, and they were discarded as strays.
The entry then committed, with a file on one machine. The argument above had missed that the check precedes the proposal, and not the commit. A job whose end has been proposed now has no strays.
`a_loss_while_the_commit_of_a_save_is_pending_deletes_none_of_its_files` in `ledger.rs` shows that without a seed: it delays the followers' logs, and so the commit, for longer than it takes to notice a death.

Every other way to delete a replica was then read for the same mistake, a decision from state that a pending entry can overtake. None has it.

| What deletes | Why a pending entry cannot overtake it |
|---|---|
| Strays, under the next leader | It leads only once it has applied every earlier entry, so an end that its predecessor proposed is applied or gone |
| Strays, by a deposed leader | A holder that has vouched in a later session ignores it |
| A file that no table has | The worker's own catalog must show its job as ended, and the same entry lists the files |
| A surplus replica | Its job must have ended too, and a move to this worker ends only after the worker has seen the move and read the file |
| An abandoned upload, or a purged version | These are entries themselves, so the log orders them with a publication |
| A stop, or the end of a drain | They wait while any job's end is pending. A dead member that is removed deletes nothing |
| A writer whose targets have failed | Its attempt fails, so no job lists that file |
