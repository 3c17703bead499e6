# A worker deleted a surplus replica that was the last intact one

Bug 232, found by the simulator in seed 41236674.

**How it showed.** Two holders of a file were away, and repair replaced them. All three listed replicas were then damaged, and no read or scrub found
that in time. The two former holders returned and deleted their intact replicas, so the table was lost. With real processes, it takes one former
holder, and one flipped bit in the same page of each listed replica.

**Cause.** A worker deleted an unlisted replica of a table's file as soon as two of the file's holders were up. A holder that is up may have damage
that it has not found yet.

**Fix.** The worker first reads every page of the file from its holders, as any reader does (`worker/surplus.rs`). If that fails, it keeps its replica,
reports it as unlisted, and tries again after 5 s. The read makes the holders find their damage, so repair lists the surplus replica again, and the
others fetch from it. Files that no table has are deleted as before.
No format or message changed.

**The fix at first left a drained worker's replicas on its disk.** A drain does not wait for these reads, so the worker left before it had deleted anything, in 8 of
9 drains. Its folder could then not join another cluster. A replica for which the worker was still a holder during its own drain is now deleted without the read.
A worker that restarts between a move and the deletion cannot tell that replica from one that was surplus before its drain, and could leave with either.
That is [bug 249](drained-folder-keeps-replicas.md): from cluster version 11, a drain waits for those reads.

**At first a replica that was known to be corrupt was deleted without the read.** That lost a table whose holders had all lost the file, although two surplus replicas had different
bad pages. Such a replica is now kept too, and clients read its intact pages. It is listed again once it has been [rebuilt](corrupt-unlisted-replicas.md).

**Test.** `a_corrupt_surplus_replica_is_kept_until_the_holders_can_serve_the_file` and `a_surplus_replica_repairs_listed_ones_whose_damage_was_not_known` in `crates/control/control/tests/scenarios/tables.rs`, the seed in
`seeds_that_once_failed_keep_every_promise`, and the case `a_returning_worker_keeps_the_last_intact_replica` in `tools/reproductions/saved.py`.
For drains, `a_drained_worker_deletes_the_replicas_that_its_drain_has_moved` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** Each surplus replica costs one read of its file over the network, also after a move by rebalancing, and its space is freed only
afterwards. A worker reads one such file at a time, through a buffer of 64 KiB, and is throttled like repair while jobs run. So a worker that returns
with many replaced replicas needs about as long to free them as it would to fetch them, or longer. A worker freed 3,000 tiny replicas in 8 s with no job running, and 17 a second
beside a job. It freed 105 MiB in 10 s beside a job. A worker that can reach none of
a file's holders keeps its replica until it can.

**What it does not cover.** The read shows that each page is intact on one holder, and not that two replicas are. Damage that strikes between the
read and the deletion is not seen. A drain relies on the replica of a move's target, which [has just been read](move-trusted-an-old-replica.md).
