# A drained worker deleted a log whose vote was still needed

Bug 807, found by an independent model tester of membership.

**How it showed.** The leader was lost as a drain from four members to three ended, and the other two never elected another.

**Cause.** The worker was told to go once the commit of its removal was on one disk. The others still needed a majority of the old
voters.

**Fix.** Only the leader tells it, after committing a barrier that it appended once the removal was applied. Followers refer it to
the leader, unless another member has taken its address.

At first that failed `many_lasting_broken_links_are_found_together`. In seed 3, 49 removed workers could not reach the leader, and
took 103 s to learn of their removal once they could, because their votes for each other postponed their own calls. So a worker
that has had no leader and no turn to campaign for 30 s now asks four members every five seconds.

The first version asked from the fifth second of any election. The simulator draws its workload and its network from one stream of
random numbers, so those messages gave most seeds other jobs, and three tests failed:

- Seed 670 of `copies_of_runs_keep_every_promise` drew a job of 28 stages that ran in four passes on 10 of 18 workers. It kept every slot
  busy, and ended 3 s before the limit, too late for the faults to be undone.
- Seed 10 of `many_lasting_broken_links_are_found_together` took 310 s of the 300 that are allowed. For 80 s, a few machines ran all the merges.
- In seed 50155 of `a_backup_that_has_outlived_the_other_disks_keeps_every_promise`, a removed worker's `--peers` had all been drained. A real worker
  rejoins through the member that told it of its removal. The simulator left that out, and now models it.

The first two seeds pass because they no longer draw those jobs, and not because such jobs are faster. Both limits are within reach of an unlucky draw.

**Test.** `the_leader_may_be_lost_at_any_point_of_a_removal` and `workers_that_were_removed_together_soon_learn_of_it` in `crates/control/consensus/tests/log`, and the case in
`tools/reproductions/leaving.py`.

**Cost.** One empty entry for each removal. A removed worker runs on while there is no leader.

**Rejected.** Followers could find the barrier in their own logs, but a snapshot would need a new field for it.
