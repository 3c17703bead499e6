# An old disk voted at once if the other workers' disks had been replaced since

Bug 3 of the audit of `bdc434ae`.

**How it showed.** One worker came back with a backup, or with a log that a flipped bit had cut short. It helped to elect a worker that lacked a
confirmed save, and the save was lost.

**Cause.** The old disk asked the members that it knew. Their successors at the same addresses answered that no such member was there, which it took
for a complete round of empty disks.

**Fix.** A worker answers for another id only if the coordinator has applied this worker's membership, which the query's commit index shows, and only
if that membership no longer lists the id. So a worker that has just displaced a member still answers for it, and two members that have swapped
addresses do not answer for each other. Also, a round in which most voters are gone is never complete. Nobody could be elected in that membership, so
the coordinator loses nothing by waiting.

**Test.** `an_old_disk_does_not_take_the_successors_of_its_peers_for_empty_disks` and `an_old_disk_does_not_recover_among_empty_disks` in
`crates/control/consensus/tests/log/restarts.rs`.

**Cost.** No format changes, so it needs no `cluster finalize`. After a reboot of most workers, a member whose address another member has taken now
counts as silent, and not as an empty disk, [until it is heard from](moved-worker-could-not-recover.md).
