# Bugs found by the simulators

Seeds are as of the commit before each fix. What a seed does drifts as the code changes, so each bug
also has a test of its own where one could be scripted.

## The log alone (`crates/control/consensus/tests/log/chaos.rs`)

| Found by | Bug | Guarded by |
|---|---|---|
| 2 of 6,000 seeds | After restarts, candidates had to match the longest log that was surveyed. When that log was a joiner's, which cannot stand, nobody was ever elected. The floor is now taken among voters. | `a_joiner_with_the_longest_log_does_not_hold_up_an_election` |
| 4 of 6,000 seeds | An old disk whose id had been removed, and whose known peers had all been replaced, was never told. Whoever has such an address now tells it. | `an_old_disk_learns_of_its_removal_from_workers_that_it_never_knew` |
| 24 of 8,000 seeds with removals | A worker elected after its own removal was proposed went on leading once it was applied, and `raft-rs` panicked. It now stands down. | `seeds_that_once_failed` |
| A scripted test | Raft clears its "recently active" flags every 2 s, so a live worker could look silent and be removed while the majority needed it. | `a_worker_that_the_majority_needs_is_not_removed` |

## Whole clusters (`tools/sim`)

| Found by | Bug | Guarded by |
|---|---|---|
| Seed 4888 | A new leader never repaired the copies of workers that died together with the old one. It had had no session with them, so their deaths woke no survey. Any later change to a table hid this. | `the_copies_of_a_leader_that_died_are_replaced` |
| Seeds 1010, 2140 | With links that stay broken, small jobs had not ended after five minutes. Each failure cost a 15 s wait, and three were needed to bench anyone. One long silence is now enough. | `jobs_end_while_links_stay_broken` |
| Seed 11670 | Benching one end of a link cleared the other's record, and ties went against the holder, so one bad reader had healthy workers benched in turn. | the same |
| 7 of 1,000 sieges with only broken links | Benched workers came back after 60 s and stalled the job again. After a silence they now stay out for ten minutes. | the same |

Lasting broken links are still slow: in 179 of those 1,000 sieges some job took over a minute, and in 41
over two. Links are found one 15 s silence at a time, and each job finds them afresh.

## When an upload may be refused

The check once excused a refusal if any fault at all overlapped the upload, even a slow machine that held none of its
files. On review it was narrowed to the two causes that justify one: the upload outlasted its lease, or some file has
fewer than two holders that no fault kept from the leader meanwhile. The first try counted only the victims of faults,
and 5 of 10,000 seeds failed. In each the victim was the leader, which kept its majority while its links to the holders
were broken, so the far ends of a leader's broken links count too. The narrower check found no bug in the cluster.

A second review found nothing left to narrow: the lease has no slack, and a fault counts only until the moment it ends.

**The last replica of a file was kept, but nobody could read it.** In seed 8256 a rebalance moved a file off a worker, all the
listed holders then lost their disks, and a power cut undid that worker's deletion. It rightly kept the only intact replica, but
the catalog did not list it, so jobs failed for lack of input. A worker that returns under a new id is in the same position.
Workers now report such replicas, and repair lists one again when no listed holder can be read. Test:
`an_unlisted_last_replica_is_listed_again_and_copied`.

**The checker counted replicas that no system could have kept.** In seed 1490, all three listed holders of a file lost their
disks at once, and two other workers deleted their surplus replicas a moment later, before anyone could know. The checker had
counted those two as survivors, and so called the loss avoidable. It now discounts a deleted replica, but only if at least two
others were destroyed in the 2.5 s before, and three would have remained without those losses.

**Two disks that were full one after the other failed a job.** A job fails when most workers keep reporting local errors for 20 s.
In seeds 90673 and 98773, the only two failures among 100,000, one of three workers had recovered early in that time, and was
still counted. Now most of the workers that are not excluded must have failed in the last 10 s, and seeds 60,000 to 160,000 all pass. Test:
`disks_that_are_full_one_after_another_fail_no_job`.

**One late worker became the owner of hundreds of parts.** On 1,000 workers, a new leader laid out two reduce-side merges
while about 440 disks were hung, so that many parts had no owner. They were all marked by the same position, one past the
end of the row, and the next worker to join took exactly that position. It then ran their merges one after another, about six
a second, while the other workers were idle, and the jobs had not ended after 300 s. The first suspect, a recent change to
retries, was not the cause: the trace showed one machine starting every merge. Each part without an owner now has a position of
its own, so a late worker takes over one. Tests: `reduce_side_merges_on_hundreds_of_workers_keep_every_promise` and
`each_worker_that_joins_later_owns_one_part`.

**Lost runs were found one at a time.** In one of 60,000 seeds, hundreds of 1,000 live workers silently lost half of their runs. An attempt
reports only the first lost run that it meets, so the root of a tree failed again and again, about 5 s apart, and was not done after 300 s.
Asking each source for its runs first would not be enough, because a damaged block is found only by reading it. Now a task that has found
lost runs on eight live workers has all of its inputs recomputed. Eight is high because a wrong guess costs a whole stage. In
`runs_that_most_workers_have_lost_are_not_found_one_by_one`, the failed attempts fall from 100 to 8.

**A finished job that had to run again woke nobody.** In seed 18001580 a job had computed its whole result, and then lost the second replica of a
file before its commit. The scheduler rightly queued that task again. But every surviving worker had asked for a task after the success, and a
finished job did not record such requests, so none counted as idle and none was woken. The job would have waited until its time bound. Test:
`a_loss_between_success_and_commit_wakes_the_workers`.

**Six other failures among those 70,000 seeds were the simulator's.** In three, an empty disk was started with `--peers` that had all been drained, so it
could not find the cluster. The documents had said that this list never needs to change, and now say when it does. In two, the simulator counted workers that
had not been promoted yet as voters, and erased the disks of half of the real ones. In one, a retry was refused for lack of disk, and the delayed first try
was then accepted, so that nobody released its result. The promises now mention that case.

**An old exclusion left no room for a new one.** In seed 2011711, one of three workers was excluded for a disk that was full for 2 s. Then another's
disk filled. At most half of the workers can be excluded, so that one stayed, and a task failed 24 times while two healthy workers were up. Now, once in
a job, a task that has used half of its retries ends the exclusions that were for repeated failures. So does the rule that would fail
a job because most workers keep failing, which seed 17161380 triggered with two full disks of five, and two others excluded.

**A leader that could not receive gave up on an upload.** In seed 2159484 the leader heard nothing for 10 s, which is too short for it to be sure to step down,
and refused an upload whose holders had not answered. The checker already allowed that when broken links keep the holders from the leader, and for a while allowed it for a one-way partition too,
and for a leader that had been replaced since. Both excuses have been removed. That seed no longer takes this path, nor did any of 9,726 with only
one-way partitions or only broken links. The real client [starts such an upload again](upload-fails-when-holders-die.md).
In seed 32000144 a leader with broken links gave an upload up, and its successor sent the refusal. The real client did not start again then, and now does. So does
the simulated one, only in that case, and its last attempt has no such excuse.

**A corrupt replica was taken for a leak.** In seed 2143298, faults corrupted all three replicas of a file, one of them on the target of an unfinished move. The
target kept it, which is right, since `recover` can join the intact pages of damaged replicas. The checker now allows that while no intact replica exists.

**A drain took a replica of a result that was being committed.** This was the only failure in [a million seeds](../audit-runs.md). In seed 3267571, broken links
left a draining worker as the only place for a file's second replica, and it was removed just as the job committed. The first guess was a real gap, but closing it did not
mend this seed: a job that had succeeded no longer claimed its workers, although no table listed them yet. The removal had also been requested *before* the replica was written. So the leader now
withdraws that request before it commits the result, and waits if a change of the membership is already under way. A job also claims the holders of its result until it has ended.

**The simulator never inserted, and its backups were only seconds old.** So it missed that a compaction erased inserts, and that an old disk voted
once the other disks had been replaced. Two further kinds of scenario now cover those. Without the fixes, 813 of 1,000 seeds with inserts lost a
confirmed one, and 20 of 600 seeds with old backups broke a promise. With them, 6,000 seeds of each kind pass. No backup is from a cluster of one.

**Seeds 32,000,000 to 32,020,000** ran before the release of 0.2.1. Only 32000144 failed, as described above, and all of them pass since its fix. So do about 5,500 further
seeds of `jobs_end_while_one_minority_after_another_fails`, and its seeds 9331 and 15125.
