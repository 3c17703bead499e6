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

**Test.** `a_copy_of_a_sole_member_waits_for_its_seeds` and `a_copy_of_a_sole_member_that_has_no_seeds_stops_when_it_hears_from_the_cluster` in
`crates/control/consensus/tests/log/restarts.rs`.

**Cost.** No format changes. After a reboot, a cluster of one whose `--peers` name workers that never ran waits for them, or for `--trust-disk`. A
copy that has nobody to ask, or whose cluster had shrunk to one before, still leads until a member reaches it: it cannot be told from a cluster of one
that has rebooted. What it saved meanwhile is only in its quarantine folder.
