# A drain ended while the holder that stays was still replacing its damaged replica

Bug 481, a sibling of [bug 380](drain-that-moves-nothing.md). It is older than the fix of [bug 480](drain-under-steady-load.md).

**How it showed.** One of two workers was drained, and had read a file from the other. While an upload held the drain up, that holder found a bad page and began to fetch the file.
The upload ended before the fetch, the worker left with the last intact replica, and the table could not be read.

**Cause.** A holder reported a damaged replica only once a fetch had failed. Until then the leader counted it among the replicas that let a drain end.

**Fix.** A holder that stays reports its damaged replica at once if another holder is draining and the file needs no move. The drain then waits for the fetch. No format or message changed.
Other damaged replicas are reported as late as before, because a drain does not wait for a corrupt replica of a file that all holders report, although their intact pages might make up the file.

**Test.** `a_drain_waits_for_holders_that_are_replacing_their_corrupt_replicas` in `crates/control/control/tests/scenarios/repair.rs`, and
`a_drain_waits_for_a_holder_that_is_replacing_its_corrupt_replica` in `tools/reproductions/saved.py`.

**Cost.** Such a drain lasts until the fetch has ended. The report takes up to one sweep, which is 0.3 s, so it cannot stop a removal that is requested before that.
If three replicas are damaged and the fetches of the draining holder and one other have failed, the drain no longer waits for the first fetch of the third.
That fetch could have repaired the file. If the two that stay have the same bad page, the table now cannot be read until the drained folder joins again. This is open, as part of [bug 249](drained-folder-keeps-replicas.md).
`a_drain_waits_for_the_first_fetch_of_the_last_of_three_corrupt_replicas` in `crates/control/control/tests/scenarios/repair.rs` shows it, and is expected to fail. Without this fix, that drain waits.

The fix is kept, because the old bug needed less damage. 2,156 random runs drained clusters of two to four workers on virtual time, with bad pages, slow or failing fetches, and restarts.
A worker left with the last intact copy of a page in 122 of them without the fix, and in 66 with it: 65 runs became better, and 9 worse. No run deleted such a copy.
