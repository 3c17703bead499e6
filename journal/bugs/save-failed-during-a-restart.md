# A restart failed a save that fitted

Bug 1279, found by an independent model tester of the latest fixes.

**How it showed.** A save of 295 MiB on 600 MiB of disks failed in 3 runs of 4 if the leader was away for 9 s.

**Cause.** The verdict of bug 846 used the space that the new leader had offered, which lacked the absent member's.

**Fix.** It adds the share of absent members. The bug stays open: in one run of three the disks then stayed full for 24 retries, perhaps with the files of tasks that were redone.

**What failed.** Comparing with the most that the job could have without other jobs. The case of bug 846 then failed late in one run of three.

**Test.** `a_save_of_half_the_disks_survives_a_restart` in `tools/reproductions/space.py`.

**Cost.** None.
