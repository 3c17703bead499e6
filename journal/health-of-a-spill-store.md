# The health of a spill store

**Problem.** One flag said whether the store answered. Any failed write stopped reads and deletions too, so [a full store could not be emptied](bugs/2000-a-full-spill-store-was-never-emptied.md).
A check of 65 bytes cleared the flag, so [a store that refused only parts was never given up](bugs/2001-a-store-that-took-only-small-objects.md). Fixing the first alone would have turned every full store into the second.

| Option | Outcome |
|---|---|
| Check with a whole part | Not built. The buffers for parts are all held by the waiting writers, and a store with room for one part would still flap |
| A job gives the store up for good | Not built. One outage of a minute would cost a fleet without disks its night |
| **The jobs' own requests end an outage, and each give-up rests the store twice as long** | Chosen |

`health.rs` is a state machine without I/O, with one outage for reads and one for writes. A check moves an outage from waiting to trying, and keeps its deadline. Deletions have their own thread, and ask nobody.

Two details came from thinking through the cases, and each has a test.

- A request that was sent during the outage times out after it. It must not count against the trial, or a silence of 18 s is given up at 32.
- Only a check that began after the deadline may give the store up.

**A wrong guess:** that a worker holds a job's folder for as long as the job runs. It holds it only during attempts and for runs, so the rest would have been forgotten just when the job throws its runs away for passes. A job now counts for 5 s longer.

S3 has no code for a full bucket. A refusal counts as one if its code speaks of a quota or of storage, or if the store has runs and lets the worker list and delete.

**Measured.** The rollup that needs no store ended in passes beside a store that refused large objects, where it had failed at its limit of 150 s.

Later, [lost objects came to count against it](bugs/2002-a-store-kept-losing-objects.md), and [cancelled jobs stopped waiting](bugs/2004-a-cancelled-job-waited-for-the-store.md).

## Slow stores

A fixed timeout for each request takes [a slow store for a silent one](bugs/a-slow-store-was-taken-for-an-outage.md).

| Option | Outcome |
|---|---|
| Time out only on silence | Not built. A store that trickles would never be given up, and would hold a job that needs 2 s without it until its limit |
| Fewer parts at once after a timeout | Not built. The first round has already failed, and one part of 8 MiB can outlast the timeout too |
| A timeout in proportion to the bytes in flight | Not built. A large worker would wait nine minutes for a store that is silent |
| **A request starts with its timeout, and bytes that move earn time back** | Chosen |

A byte earns the time that it would take at 256 KiB/s, shared among the worker's requests. A job's time limit allows for 1 MiB/s for each member, so a slower store is better done without.
The bytes of earlier requests count too, since a store may serve them in turn. Those of later ones do not, so a request that is lost among healthy ones times out as before.
The kernel shows [an upload's progress](bugs/1921-a-silent-upload-was-given-22-minutes.md), and a folder's file is written in pieces. A proxy that swallows a whole part and forwards it slowly still looks silent.

A rollup that takes 4 s on its small disks then ran once beside each of these stores, and was exact each time.

| The store | Seconds | Given up |
|---|---|---|
| Changes one bit of every object | 8 | By no worker |
| Fails 30% of the requests, and never answers 5% | 26 | By no worker |
| Takes 120 KB/s in all | 40 | By all three |
| Never answers a read of a run | 39 | By all three |

**A wrong guess:** the first reproduction passed on 0.4.0, because its runs were smaller than a part. With splits of 3 million rows, 0.4.0 had an outage after 18 s, and the new build none.
