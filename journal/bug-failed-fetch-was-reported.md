# A move was reported although its fetch had failed

Bug 239, which the fix of [bug 233](bug-move-trusted-an-old-replica.md) had left.

**How it showed.** The target of a drain's move had an old replica with a flipped bit, and had run out of file descriptors. It could neither read that replica nor copy the file,
but it reported the move, and the drained worker deleted its replica. The other holder had the same bad page, so the table was lost.

**Cause.** The worker took a fetch for a success if it then had a replica with no known damage. A shortage that passes, such as EMFILE, is not damage.

**Fix.** `FetchEnded` says whether the fetch succeeded. After a failure the target reports the file as missing and tries again after 5 s, as it does when it has no old replica.
So the leader can choose another target. The event stays within the process, and no format or message changed.

**Test.** `a_drain_waits_until_its_target_has_read_an_old_replica` in `crates/control/control/tests/scenarios/members.rs`, and
`a_drain_does_not_trust_an_old_replica_that_its_target_cannot_open` in `tools/reproductions/saved.py`. The simulator has no such error.

**Cost.** A drain waits while its only possible target cannot open files.
