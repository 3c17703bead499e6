# A rack that returned stayed empty

Bug 2492, found by an independent model tester of saved tables.

**How it showed.** After a pause of 20 s, the rack deleted its replicas of eight small tables, the others stayed full, and every save failed.

**Cause.** Only rebalancing gave replicas back, and it skips small tables.

**Fix.** [A holder that returns gets its place back](../room-for-repair.md). Longer absences and other leaders were bugs [3001](3001-no-room-after-a-long-absence.md) and [3002](3002-places-forgotten-by-a-new-leader.md).

**Test.** `a_rack_that_returns_takes_back_the_replicas_of_small_tables` in `tools/reproductions/racks.py`.

**Cost.** That of [bug 2400](2400-repair-took-the-room-of-jobs-and-saves.md).
