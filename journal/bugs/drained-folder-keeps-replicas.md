# A drained worker can leave with replicas

Bug 249, whose rest [a later design](../one-rule-for-replicas.md) has closed. The fix of [bug 232](surplus-replica-was-the-last-intact.md) made it more likely.

**How it showed.** A worker returned after its replicas had been replaced, and was drained. It left with some of them. Each replica names its cluster, so the folder then joined no
other, although [the guide](../../docs/operations/deploying.md) says that it can join a cluster again. A restart during the drain could do the same. Nothing was deleted.
If the holders of such a file had all lost it, the table could not be read until the folder joined its own cluster again.

**Cause.** A drain waited only for the files that list the worker as a holder, or [as the target that may have the last replica](failed-fetch-was-reported.md). A surplus replica is deleted only after it has been read from its holders, which can take longer than the drain.
0.2.0 deleted it without that read, and so left it only if the drain ended within moments of the worker's return.

**Fix.** From cluster version 11, a drain waits until the worker has sent `SurplusSettled(true)` in its current session. So a restart or a new leader makes it wait again.
The worker sends that once each of its replicas of a table's file is one of these:

- It is being deleted, or this drain has moved it. One that [needs no move](drain-that-moves-nothing.md) counts as the next kind.
- It has to be kept, as when only one holder is up, and the file has been read from its holders. That reason may last for ever, so the drain does not wait for a deletion.
- It is corrupt, and a rebuild has failed or the worker is a move's target, which does not rebuild.

If the read fails, the worker offers an intact replica to repair, and becomes a holder. The conditions for a deletion are unchanged.

**At first the leader gave up on a worker that was down,** at once and later after 10 s. The worker then left `cluster status`, which tells an operator that its disk can go, and it could have a last intact replica.
The leader cannot know which replicas a silent worker has, nor whether their holders have damage that no one has found. So the drain now waits until the worker returns, `cluster remove` says that it is
dead, or the catalog has no file left. In 450 random runs of finalized clusters with damaged replicas, 9 workers left with a last intact replica before, and none after.

Deleting what is left would bring back bug 232. Moving it to the quarantine would free the folder, but the worker would no longer offer it to repair when it joins again.

**Test.** `a_drain_waits_for_surplus_replicas_through_a_restart_and_a_change_of_leader` and the five tests after it in `crates/control/control/tests/scenarios/repair.rs`,
and `a_drain_waits_for_a_worker_that_is_down_with_the_last_intact_replica` and `a_drained_folder_that_had_a_surplus_replica_joins_another_cluster` in `tools/reproductions/saved.py`. The simulator's seeds 48,200,000 to 48,224,999 passed with the first fix.

**Cost.** One more event in format version 11. A drain lasts at least until the worker's next sweep, and as long as it takes to read its surplus files from their holders, one at a time and throttled while jobs run.
It waits while that read fails and the worker's replica may be intact: until the error passes, the table is dropped, or the worker is stopped and removed.
A draining worker that dies for good stays a member until `cluster remove`, as any dead worker does. In 0.2.0 it left by itself. Its replicas are still replaced meanwhile.
It still counts for the majority, so four workers of which it is one survive no further loss, and the drain of a second of three workers waits for its removal.

**What stays open.** A worker can still leave with replicas, which tie its folder to the cluster:

- The cluster is not finalized. Then one of them can be the last intact replica, as in 0.2.0. Format version 10 has no event with which a worker could say that it is done, and a leader or a worker of 0.2.0 would not wait.
- Its replica had nowhere to go, because each other failure domain has one. It is then a holder to the end, as in 0.2.0. It can be the last intact one if the others are damaged after the drain has read the file, and have not reported that.
- It has to keep the replica, because fewer than two holders are up, or the replica is corrupt and no holder serves the file. Its intact pages then leave with it, even [during a fetch that needs them](drain-during-a-fetch.md). In 2 of 2,400 random runs of finalized clusters, it had rebuilt such a replica just before it left.
- It leaves just before it would have deleted a replica that its drain has moved, or that no table has, as in 0.2.0.

`cluster remove` does not wait for surplus replicas either, because it declares the worker's disk lost. It leaves the folder as it is.

`a_drained_folder_whose_replicas_had_nowhere_to_go_joins_another_cluster` in `tools/reproductions/saved.py` shows the second, and is expected to fail.
