# A disk that is lost just as two workers become three stops the cluster

Bug 146. Found while checking the fixes for 0.2.1.

**How it showed.** Seeds 1722 and 4272 of the first 8,000 of `the_log_never_forks_when_writes_take_seconds` never had a leader again. A cluster of two had admitted a
third worker. Its leader applied the end of that change and then lost its disk, before both others had recorded that the change was committed. No log forked.

**Cause.** `raft-rs` switches to a membership when it applies the entry, and not when it appends it. So the others still need a majority of the two old voters, and
[two workers do not survive the loss of a disk](../old-disks.md). The gap lasts for one message and one write, which only slow disks make long.

**Fix.** The cluster told operators that it had three workers while it still had the fate of two. Now `cluster status` shows a new worker as up, and its `/readyz`
passes, only once its own disk records that the change has ended. One such survivor is enough, because its recovery queries and vote requests pass the commit on.

**What remains.** A disk that is lost before that moment still stops the cluster. Nothing is deleted, and `tidewater recover` exports the tables. No rule can
remove the gap: the change ends with a message, and survivors that have not received it are those of a cluster of two. Two rules that would shorten it were weighed on paper:

- *Use a membership as soon as it is in the log.* A worker that has not applied the start of the change still counts only the old voters, as every worker of 0.2.0
  does. In general their majorities and the new ones need not meet.
- *Let one of two old voters commit the end of the change alone,* once a survey has shown that the other's disk is gone. That seems safe, since every leader needs its vote.
  But it gains one message, only after a power cut, and adds a second way to commit an entry.

**Test.** `a_cluster_that_has_just_grown_to_three_survives_a_power_cut_that_takes_a_disk` in `crates/control/control/tests/scenarios/members.rs`. What remains is shown by
`expected_failure_three_workers_survive_a_lost_disk_as_soon_as_the_third_votes` in `crates/control/consensus/tests/log/membership.rs`.

**Cost.** A new worker is shown as joining for one more write of its log. No format changes.
