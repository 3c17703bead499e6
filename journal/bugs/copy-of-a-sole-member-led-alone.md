# A backup from when the cluster had one worker led a cluster of its own

Bug 36 of the audit of `bdc434ae`.

**How it showed.** The restored worker elected itself at once. Clients that reached it read replaced tables, and their saves were confirmed and never
reached the cluster. It did not step down when the others reached it.

**Cause.** A recovery round was complete when all the members in the old log had answered, which was the worker alone. A leader ignores another leader
of its own term.

**Fix.** A sole member with no restart marker also sends its recovery query to its `--peers`. Empty disks answer it, and members of its cluster do
not, so it waits and then catches up from their leader. It tolerates as many silent peers as its log has removed members, so a cluster that has shrunk
to one still comes back. A sole leader that hears from a member that its log never admitted quarantines its log and its replicas, and starts again as
a new worker.

Two gaps were found later. A copy that had been told how far the real log goes, and was then cut off, ran a round of its own without asking anyone, and
led. And a copy with no `--peers` led at once although the cluster was calling it, so a cluster of two lost its majority for good. Now every such round asks
the peers, the worker first listens for 5 s as a founder does, and it does not lead after it has heard from a member that it never admitted.

**Test.** The tests whose names start with `a_copy_of_a_sole_member` in
`crates/control/consensus/tests/log/restarts.rs`.

**Cost.** No format changes. After a reboot, a cluster of one takes at least 5 s to lead. If its `--peers` name workers that never ran, it waits for them, or for `--trust-disk`. A
copy that nobody calls in that time, and that has nobody to ask or whose cluster had shrunk to one before, still leads until a member reaches it: it cannot be told from a cluster of one
that has rebooted. What it saved meanwhile is only in its quarantine folder. That is a known issue, and the test in that file whose name starts with `expected_failure_` shows it.
