# A drain that moved nothing trusted replicas that no one had read

Bug 380, a sibling of [bug 249](drained-folder-keeps-replicas.md).

**How it showed.** Two of three workers had a flipped bit in the same page of a file, and the third was drained before a scrub found that. It left with the last intact replica, and the table could not be read.

**Cause.** A drain relies on the target of each move, which has just read the file. If the holders that stay are enough, nothing is moved, and so nothing was read.

**Fix.** A draining worker reads each such file from the holders that stay, before it sends `SurplusSettled(true)`. If the read fails, those holders have found their damage, and fetch the file from it.
It also withholds that event while it is a holder of a file that is yet to be moved, because the drain of a second worker can make that move unnecessary at any moment. No format or message changed.
The event needs cluster version 11, so a cluster that is not finalized drains as before, which bug 249 lists.
Files that are created during the drain [need no such read](drain-under-steady-load.md).

**Test.** `a_drain_waits_for_a_replica_that_has_nowhere_to_go_and_is_the_last_intact_one` in `crates/control/control/tests/scenarios/repair.rs`, and
`a_drain_of_one_of_three_workers_keeps_the_last_intact_replica` in `tools/reproductions/saved.py`.

**Cost.** Such a drain ended at once. It now reads each of the worker's files over the network, one at a time and throttled while jobs run. Any other drain can end one sweep later, which is 0.3 s.
