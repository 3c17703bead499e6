# A drain trusted an old replica on the move's target

Bug 233, found while checking the fix of [bug 232](surplus-replica-was-the-last-intact.md). 0.2.0 has it too.

**How it showed.** A worker returned with a replica that had been replaced, and that had a flipped bit. A drain moved the same file to that worker. The move ended at once,
and the drained worker deleted its replica. The other holder had the same bad page, so the table was lost.

**Cause.** The target of a move reported the file as received if it had a replica with no known damage, however long ago it had last read it.

**Fix.** The target reports a move only after a fetch. A fetch reads a replica that is already there, keeps it if every page is intact, and otherwise copies the file.
The simulator's model of a fetch does the same. No format or message changed.

At first the move was [still reported if the fetch failed](failed-fetch-was-reported.md) with an error that is not taken for damage.

**Test.** `a_drain_does_not_trust_an_old_replica_on_its_target` in `tools/reproductions/saved.py`.

**Cost.** A move to a worker that already has the file reads it once from the local disk, throttled like repair. So does a move whose target restarts before the move is committed.

An unlisted replica with a bad page is no longer listed again while every holder is down. Two of them with different bad pages are [rebuilt first](corrupt-unlisted-replicas.md).
Leaving the read out when no holder is up was tried and undone: a corrupt replica then took the place of an intact holder, whose drain ended while it was down.
