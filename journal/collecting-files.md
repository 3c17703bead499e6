# Deleting files that nothing needs, and never one that something does

**The problem.** Files are written before the entry that commits them, so a file that the catalog does not list is
either garbage or about to be saved. A worker's catalog may lag by seconds, or by a month if its disk is an old copy.
These options were weighed by looking for the sequence of events that loses data; only the last was built.

| Option | How it loses a saved file |
|---|---|
| Delete unlisted files older than some age | An upload or a pause outlasts the age |
| The leader compares inventories and orders deletions | The order is delayed, repair puts the file back on that worker, and the order arrives. The leader also holds every inventory |
| Each worker deletes what its own catalog does not list, unless the owner is open | Its catalog has not yet heard of the owner, which looks the same as having forgotten it |
| **The same, but only with a catalog that is known to be newer than the file** | None found |

A worker that sees a candidate asks the leader for the current version, which a majority confirms. Whatever caused the
file (a job, an upload, a move) was committed before the file was written, so a catalog of that version knows of it.
No clock takes part. All the workers that ask within a tick share one round of confirmation, since a round for each
would be a million messages at 1,000 workers.

**Repair uses the same rule backwards.** A worker fetches whatever the catalog lists it for and it does not have. So a
missing or corrupt copy costs no entry and no inventory on the leader. Only a change of holder does: one entry plans a
batch of moves, so that the targets do not take their new copies for garbage, and a second swaps the holders once the
targets have fsynced.

**Readers** hold leases, which live only in the leader's memory, because an entry for each renewal would be an fsync on
every worker. A new leader treats every version that it inherits as just renewed. Clocks do take part here, but a
reader whose lease runs out gets an error, never a mixture: files are immutable, and their ids are never used again.

**A trap found while writing it.** When a file moves during a job, the obvious step is to correct the holders in the
worker's copy of the plan. But small files are grouped into splits by their holders, so that worker's split 7 would
no longer be everyone else's, and coverage would still add up. Moves therefore go to the store on the side.
