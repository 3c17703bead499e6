# A drained worker deleted a log whose vote was still needed

Bug 807, found by an independent model tester of membership.

**How it showed.** The leader was lost as a drain from four members to three ended, and the other two never elected another.

**Cause.** The worker was told to go once the commit of its removal was on one disk. The others still needed a majority of the old
voters.

**Fix.** Only the leader tells it, after committing a barrier that it appended once the removal was applied. Followers refer it to
the leader, unless another member has taken its address.

At first that failed `many_lasting_broken_links_are_found_together`. In seed 3, 49 removed workers could not reach the leader, and
took 103 s to learn of their removal once they could, because their votes for each other postponed their own calls. So a worker
with no leader now also asks four members every five seconds.

**Test.** `the_leader_may_be_lost_at_any_point_of_a_removal` in `crates/control/consensus/tests/log`, and the case in
`tools/reproductions/leaving.py`.

**Cost.** One empty entry for each removal. A removed worker runs on while there is no leader. It still leaves `cluster status`
before it exits.

**Rejected.** Followers could find the barrier in their own logs, but a snapshot would need a new field for it.
