# The simulator emptied the disks of half of the voters

Bug 2418, found by a run of CI, with seed 86 of `jobs_end_while_one_minority_after_another_fails`.

**How it showed.** Nine workers never elected a leader again after four of them lost their disks. No line of consensus had changed; a change elsewhere had moved the seed's timing.

**Cause.** The fault struck 106 ms after a ninth worker had joined. The logs of all nine showed joint consensus, with eight outgoing voters and nine incoming ones. All four victims were among the eight, so that set had lost its majority for good, and the cluster had to stop. The simulator meant to exclude this, but counted only the incoming voters.

**Fix.** The simulator spares victims only as far as they would be half of either set. Every other draw is as it was. The first guess, that the new worker was still a learner, was wrong: the old count covered that case.

**Test.** The same test, with the same seeds and limits. An independent reviewer of the fault model found it as strict for workers that have joined, but pointed out that promise 4.1 says "any minority of the members" and exempts no joining one.

**Cost.** That gap is open. A worker that has not got the log cannot stand in for a voter, so no safe fix is known. `a_minority_may_be_lost_while_a_worker_joins` shows it, as an expected failure. The window lasts until the promotion has ended.

## A vote at once was tried, and undone

The gap matters only if the joiners make half of the voters a minority. For a single joiner that is an even number of voters, 2k. Majorities of 2k and of 2k + 1 both take k + 1 votes and always meet,
so Raft's single-server change can admit that worker as a voter, with no joint phase and before it has the log. That was built, as a new entry of format 15. A follower that had applied it also told the joiner its id.

It closed the gap: two of four members were killed as soon as a survivor listed the fifth, with and without the leader, and all 100 runs went on. No log forked in the tests of chaos.

But seed 177 of `the_log_never_forks_while_nobody_vouches_for_an_empty_disk` stopped for good. Its last voters were two intact members, one emptied disk, and a late joiner whose id no machine had. A joiner that restarts before it has saved its id is
a voter whose disk is lost, although no disk has failed, and a later removal counts on it. As a learner it would have cost nothing. Forbidding every other change until the joiner holds the log needs that fact in the
membership, and would still do nothing for workers that join together. So the change swaps one rare stop for another, and it was undone.
