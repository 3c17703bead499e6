# A majority whose fsyncs took 5 s had no leader

Bug 108 of the audit of `bdc434ae`.

**How it showed.** Two workers of three needed 5 s for each fsync. The cluster soon had no leader, and every command exited with 4. With 3 s everything worked.

**Cause.** A vote or an uncommitted entry expires after `QUORUM_TIMEOUT`, which is 8 s. An election needs two fsyncs in a row, the candidate's and the
voter's. An entry may also need two, because it waits for the write that is under way.

**Fix.** The limit stays, and only one fsync now has to fit in it.

- A candidate's 8 s start again when its own vote is durable. It then gives the voters twice as long as its write took before it campaigns again.
- A leader takes one command at a time until an entry of its term has been committed within 3.5 s. On healthy disks the term's first entry shows that, before
  any command is taken. If the disks slow down under a leader, it steps down once, and its successor starts with care.

**Why that is safe.** [A restarted worker](../old-disks.md) relies on nobody using a vote or an acknowledgement more than 8 s after it was sent. A candidate's requests
wait for its own write, so every vote is sent after that write has ended, which is where the 8 s now start. Entries expire exactly as before, and the leader only refuses
some, as it does when its log is busy. Neither rule needs anything of another worker, so both hold beside workers of 0.2.0.

**Test.** `disks_that_need_most_of_the_quorum_timeout_elect_a_leader_that_lasts_under_load` and `a_slow_candidate_uses_no_vote_that_is_older_than_the_quorum_timeout` in
`crates/control/consensus/tests/log/elections.rs`, `the_log_never_forks_when_writes_take_seconds` in `chaos.rs` beside it, and
`a_majority_with_slow_disks_still_has_a_leader` in `tools/reproductions/operations.py`.

**Cost.** No format changes. While writes take over 3.5 s, a new leader commits one command for each write. A snapshot or a change of the membership needs two
writes in a row, so on such disks it can still cost an election.

**What remains.** With 8 s or more for one fsync there is still no leader, as `expected_failure_disks_that_need_the_whole_quorum_timeout_elect_a_leader` shows. Nothing is
lost meanwhile, and the cluster resumes when its disks do. Such a disk counts as hung. These ways to go further were not built:

- *A limit that grows with the disk's latency.* A restarted worker cannot know how far another's limit has grown, so it could vote while its forgotten
  vote still counts.
- *A longer limit for the whole cluster.* An old disk may hold an older value, and a worker of 0.2.0 always waits 8 s. So the wait must be raised in one release, and
  the limit only in a later one. Every reboot beside a dead member would then take that much longer to rejoin, and slower disks would still fail.

**A later attempt.** The first of those was then built: the limit doubled after each failed term, up to 32 s. In the simulated log, three members with
fsyncs of 8 s committed after 50 s. But once the disks were fast again, a leader that was paused for 12 s committed an entry with acknowledgements
of that age, while a restored worker takes its own to have expired after 8 s. So it was undone. A safe form would have voters repeat their answers to
a fresh nonce once their writes are durable. That needs new messages, and longer limits for stalled disks and requests in the control plane.
