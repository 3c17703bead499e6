# One rule for deleting a replica, and for ending a drain

## The problem

Ten fixes had each added a case to the worker's reconciler. A replica had six Booleans and a state, a deletion had six conditions, and a drain had its own
exemptions and two events. Bugs [249](bugs/drained-folder-keeps-replicas.md) and [382](bugs/failing-fetches-starve-others.md) were still open: a drained worker could leave with the
last intact page of a file, and fetches that always fail starved the others. Each had a test that was expected to fail.

Nearly every case came from two choices. A drain could end while the worker had replicas, so each kind of replica needed a rule for when it could be left. And the check
before a deletion read the file over the network from any holder, which was too slow to wait for and proved only that one copy of each page existed.

## The options

| Option | Result |
|---|---|
| Wait for the one fetch in the open test of bug 249 | Not built. The entry on that bug lists three other ways to leave with a replica |
| Keep the read over the network, and make a drain wait for it | Not built. It doubles a drain's traffic, and passes when two of three replicas are corrupt |
| Record verifications in the log | Not built. It changes a stored format, and a logged verification grows old |
| **Each holder reads its own replica when the deleting worker asks** | Chosen. No data crosses the network, and nothing is stored |

## The design

- A replica is `Listed`, `Surplus`, `Unreferenced` or `Deleting`. A surplus one is deleted once every holder that is up, and at least two, have just verified theirs.
- A drain ends when the worker reports that it has no replica. Moving makes its replicas surplus, so it needs no rule of its own.
- A drain is refused if a table would lose a failure domain, or if its replicas fit on no other disk. The leader checks that before it proposes the drain. Checking when the entry is
  applied would close the race between two requests, but would change what an old log means. A drain that wins that race waits for a new worker, and loses nothing.
- A draining holder whose replica is one too many is taken off the list by a move to a holder that stays. The log already had that command.
- Fetches and rebuilds share one queue. Verifications use a second one of the same type, so that repair does not wait for them.

The earlier fix of bug 382 put all first tries before all retries. Then the last copy of a file waits behind a whole disk of routine fetches after one failure. Plain alternation
is no better, because a retry can take a timeout of 15 s and a fetch 10 ms. So the two kinds share time and not turns. This was reasoned, not measured.

The difference between a corrupt and an unreadable replica served only the old exemptions, and is gone from the store, the events and the leader.

## What it costs

- A drain reads each moved file once more on each of its holders' disks, one file at a time and without throttling.
- A file whose every replica is corrupt holds up the drain of its holders until the table is dropped. Before, the worker left with its intact pages.
- A surplus replica stays while any live holder's replica is bad. Before, one good copy of each page was enough.

## Tests

The tests of drains from three workers or two now use four, and assert more: an empty folder, and three intact replicas. Five tests required a drain to *end* with a
replica left behind, and now require it to wait. The simulator fails any seed in which a drained machine has a file.

That check failed four seeds at first. In the one that we traced, a loss of power brought back a deleted replica while the worker's removal waited for a quorum. We had
taken an empty inventory for an empty folder. The store now reports a deletion after the unlink and fsyncs the last one, and the leader withdraws a removal that is no longer justified.
