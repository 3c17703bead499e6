# A move was reported although its fetch had failed

Bug 239, which the fix of [bug 233](move-trusted-an-old-replica.md) had left.

**How it showed.** The target of a drain's move had an old replica with a flipped bit, and had run out of file descriptors. It could neither read that replica nor copy the file,
but it reported the move, and the drained worker deleted its replica. The other holder had the same bad page, so the table was lost.

**Cause.** The worker took a fetch for a success if it then had a replica with no known damage. A shortage that passes, such as EMFILE, is not damage.

**Fix.** `FetchEnded` says whether the fetch succeeded. After a failure the target reports the file as missing and tries again after 5 s, as it does when it has no old replica.
So the leader can choose another target. The event stays within the process, and no format or message changed.

**At first a draining target could then delete the last intact replica.** The holders had lost a file, and repair planned to list a draining worker's old replica again. Its
fetch failed, so the leader chose another worker, whose replica was corrupt. The first worker took the end of its listing for a move by its own drain, and
[deleted without the read](surplus-replica-was-the-last-intact.md). Only a holder now skips that read, and never a mere target. The test is
`a_draining_worker_keeps_the_last_intact_replica_if_a_move_to_it_is_given_up` in `crates/control/control/tests/scenarios/repair.rs`.

**At first a move that succeeded after a failure could stay unfinished.** The target reported the move before it withdrew the file from those that it lacks. If a lost message
came between the two, the leader discarded the move's report, which is sent only once. A file with no readable holder then stayed so. The withdrawal now comes first. The test is
`moves_that_succeed_after_failed_fetches_are_finished_although_messages_are_lost` in the same file.

**At first such a target could also leave with that replica,** because a drain waited only for holders. From cluster version 11 it also waits for a target that is up, while no holder
can read the file and the target has not reported its replica as corrupt or gone. The test is `a_drain_waits_until_the_last_replica_is_listed_again_or_proves_corrupt`.
A worker that is not yet, or no longer, the target could still leave with it, which is [bug 249](drained-folder-keeps-replicas.md).

**Test.** `a_drain_waits_until_its_target_has_read_an_old_replica` in `crates/control/control/tests/scenarios/members.rs`, and
`a_drain_does_not_trust_an_old_replica_that_its_target_cannot_open` in `tools/reproductions/saved.py`. The simulator has no such error.

**Cost.** A drain waits while its only possible target cannot open files, and while the draining worker cannot open what may be a file's last replica.
