# Room for jobs and saves beside repair

**Problem.** [Repair filled the disks](bugs/2400-repair-took-the-room-of-jobs-and-saves.md) for machines that were back seconds later. Those then deleted their own replicas, so the others stayed full.

## How much a copy may take

An urgent copy, and one for a drain, may take all the room as before. Any other leaves the running jobs their admitted space, and a 64th of the disk. The hard part is the job or the save that has not arrived yet.

| Rule | Outcome |
|---|---|
| A fixed quarter of each disk stays free | Not built. A cluster that is three quarters full would never repair a death |
| Each disk gives at most half of its room | The paused third passed. The save beside an absent rack failed: a disk's report lags its finished copies by up to 1.6 s, so it gave more than half |
| A quarter, counting the copies of the last 2 s | Built only as a step. One death among twelve full machines needs most of the room of the five that may take its files |
| A quarter, but only if the absent replicas need over a third of all room | Both cases of the bug passed. That one death was still rationed, and kept two replicas |
| **The same, from half of all room** | Chosen |

The case of the paused third then failed about once in three runs. The first guess was that relieved stand-ins still had their copies, and that repair made second ones elsewhere. Choosing the same workers again
changed nothing, so that was removed. A log of the sums showed the cause: for 2 s, the suspected workers' own room counted as free, so nothing was rationed. It is now left out. One run in four still overshot, because
workers that return and go again are not all missed in the same pass. A ration that lasted while anything stood in ended that, but kept a dead machine's files at two replicas after its rack had returned. It now outlasts its cause by 3 s.

The ration ends when the absent workers are given up. Workers that share a disk share its count.

## Undoing a copy

| Option | Outcome |
|---|---|
| Add a fourth holder, and drop the fullest later | Not built. The removal of a dead member relies on moves that name whom they replace |
| The returning worker offers its surplus | Not built. Two workers could hand a file back and forth, and neither would delete it |
| **The leader remembers whom each copy stands in for** | Chosen |

No command is new. A move to an existing holder replaces the file's other move and changes nothing, which calls that off. A finished move is reversed by an ordinary one, whose target finds the file and only reads it.
So a stand-in is deleted by the usual rule, after the holders have verified theirs. That verification is no longer throttled while the surplus is over a 32nd of the free disk.

**Not done.** A new leader knows only the unfinished moves. There is no ledger that saves and runs draw on, and balance is still judged for each table. None of this has run on separate machines.

[The ledger](ledger-of-disk-space.md) has since replaced the undoing, and kept the ration.
