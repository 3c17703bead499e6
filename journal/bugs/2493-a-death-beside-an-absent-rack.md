# A death beside an absent rack left two replicas for good

Bug 2493, found by an independent model tester of saved tables.

**How it showed.** A machine died while a rack was away. After its return the rack stayed half empty, the others stayed full, and every save failed.

**Cause.** Repair needed room that only rebalancing would make, and rebalancing waits for repair.

**Fix.** [The rack now gets its place back](../room-for-repair.md) without rebalancing, and the others never fill. Since [the ledger](../ledger-of-disk-space.md), rebalancing also no longer waits for a file that no disk has room for.

**Test.** `a_file_that_lacks_a_replica_does_not_keep_the_disks_uneven` in `tools/reproductions/racks.py`.

**Cost.** That of [bug 2400](2400-repair-took-the-room-of-jobs-and-saves.md).
