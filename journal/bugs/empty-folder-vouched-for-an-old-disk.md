# An empty folder vouched for an old disk

Bug 800, found by an independent model tester of membership.

**How it showed.** A restored member and one that was behind served an old table, once an empty worker ran at the address of the
third, as the error advised.

**Cause.** An empty worker answered recovery queries in the former member's place, although its volume might only have been
unmounted.

**Fix.** It answers only with `--replace-lost-disk`. The error and the manual say what that can lose.
At first that also stopped `cluster up` after a worker's folder was deleted. A local cluster sees all its folders, so it now passes
the option itself, unless one of the logs is a copy or was damaged.

**Test.** `an_empty_disk_does_not_vouch_for_an_old_one` in `crates/control/consensus/tests/log`, and the case in
`tools/reproductions/old_disks.py`. The simulations now pass the option for the disks that they wipe, so their seeds run as
before.

**Cost.** If one of three disks is lost while another member reboots, as in a power cut, the cluster waits for an operator.

**Rejected.** Telling a reboot from a restore by the log's inode would keep that case automatic, but a volume's snapshot would
pass for a reboot. Quarantining at every removal would keep the replicas of every removed worker for ever.
