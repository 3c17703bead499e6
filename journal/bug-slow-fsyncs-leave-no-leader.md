# A majority whose fsyncs take 5 s has no leader

Bug 108 of the audit of `bdc434ae`. It is still open.

**How it showed.** Two workers of three needed 5 s for each fsync. The cluster soon had no leader, and every command exited with 4. With 3 s everything works.

**Cause.** A vote or an uncommitted entry expires after `QUORUM_TIMEOUT`, which is 8 s. An election needs two fsyncs in a row, the candidate's and the
voter's. An entry may also need two, because it waits for the write that is under way.

**Fix.** None yet. These were considered, and none was built, because [a restarted worker relies on that limit](old-disks.md) being the same everywhere.

- *A limit that grows with the disk's latency.* A restarted worker cannot know how far another's limit has grown, so it could vote while its forgotten
  vote still counts.
- *A longer limit for the whole cluster.* An old disk may hold an older value, or come from before `cluster finalize`, and a worker of 0.2.0 always waits
  8 s. So the wait must be raised in one release, and the limit only in a later one. Every reboot beside a dead member would then take that much
  longer to rejoin, and slower disks would still fail.
- *Asking for votes while the candidate's own is being written.* That shortens elections, but an entry still waits for two writes, so the new leader
  would step down under load. It also needs overlapping writes of the log, while the restart marker and the watermark assume one at a time.

The last is the most promising, since it leaves the limit alone. Nothing is lost meanwhile, and the cluster resumes when its disks do.

**Test.** `a_majority_with_slow_disks_still_has_a_leader` in `tools/reproductions/operations.py`, which may fail.

**Cost.** None.
