# A drained worker can leave with replicas

Bug 249, which is open. The fix of [bug 232](bug-surplus-replica-was-the-last-intact.md) made it more likely.

**How it shows.** A worker returns after its replicas have been replaced, and is drained. It leaves with some of them. Each replica names its cluster, so the folder then joins no
other, although [the guide](../docs/using.md) says that it can join a cluster again. A restart during the drain can do the same. Nothing is deleted.
If the holders of such a file have all lost it, the table cannot be read until the folder joins its own cluster again.

**Cause.** A drain waits only for the files that list the worker as a holder, or [as the target that may have the last replica](bug-failed-fetch-was-reported.md). A surplus replica is deleted only after it has been read from its holders, which can take longer than the drain.
0.2.0 deleted it without that read, and so left it only if the drain ended within moments of the worker's return.

**Why it is open.** Each small fix is worse than the bug.

- Deleting what is left, during the drain or on leaving, brings back bug 232: it may be the last intact replica.
- Moving it to the quarantine frees the folder, but the worker would no longer offer it to repair when it joins again.
- The drain should wait until the worker has no surplus replica. The leader does not know of those that have yet to be read, so that needs a new message, and a rule for files that no holder will ever serve.

**Test.** `a_drained_folder_that_had_a_surplus_replica_joins_another_cluster` in `tools/reproductions/saved.py` is expected to fail. It holds with 0.2.0.
