# `cluster remove` took the last intact replica away

Bug 224, found while checking the fix for [bug 223](drain-during-a-read-error.md).

**How it showed.** One holder of a file was down, and the other two had reported their replicas missing. `cluster remove` accepted the one that was down, although bringing it back would have repaired the file.

**Cause.** The leader refused only to remove a file's sole listed holder.

**Fix.** It refuses unless another holder of each file is up and has confirmed its replica, and waits if that depends on a holder that has yet to report.

The first fix still counted another holder that was down, because it may return. But its replica may be corrupt or gone, and [the table was then lost](../promise-checks.md) once the
removed worker's disk was erased. If all the holders of a file are down, none of them can now be removed until one returns or the table is dropped. The last of them never could.
The soak of `tidewater-audit` accepts this refusal only in an episode whose faults can take out all three holders of a file.

A holder confirms a replica that it has and does not know to be damaged. The removal reads no data, so damage that neither a read, a repair nor the scrub has found yet does not stop it.
That takes a fault on every holder of the file, which no promise covers. A removal deletes nothing, and the table could be read again once the removed worker was started with its folder.

**Test.** `a_dead_worker_cannot_be_removed_if_the_other_holders_have_lost_their_replicas`, `a_holder_that_is_down_does_not_allow_the_removal_of_another` and
`all_the_holders_of_a_file_can_be_removed_once_its_table_is_dropped` in `crates/control/control/tests/scenarios/members.rs`, and
`the_last_intact_replica_is_not_removed_while_the_other_holder_is_down` in `tools/reproductions/saved.py`.
The reproduction of bug 222 used such a removal to leave its file with one holder. It now drains the other holder, and still fails without that fix.

**Cost.** If such a worker is gone for good, it cannot be removed until the table is dropped or replaced. Until then all the dead holders of that file count against
the majority, where all but one could be removed before.
