# The replicated log: elections, joining, and the disk

Until the last section, times are virtual, from `crates/control/consensus/tests/log`, with 10 ms for a message and for a write.
They show what the protocol costs, and nothing of CPUs or sockets. Restarts are in [old-disks.md](old-disks.md).

## Elections

**Problem.** Every worker votes, so a candidate speaks to up to 999 others. Earlier measurements with
real processes had shown storms with Raft's stock timeouts, a stall when candidates were taken by rank,
and no leader at all when exactly a majority lived and one of them had a longer log.

**Choice.** A worker stands 2.1 s after it last heard a leader, plus a random share of 0.2 s for each
worker. The earliest of N such draws comes about 0.2 s in, at any size. A candidate that is refused and
has not won in 150 ms asks the refuser to stand, which walks up to the longest log. It does not give up
its own candidacy, since the refuser may be unable to reach a majority. The time left to a candidate
doubles with each term that has no leader, so disks that take 1.5 s a write still elect.
While a job is open it now [stands a second sooner](losing-the-leader.md).

`raft-rs` draws its timeouts from the thread's generator, which would spoil replay. Followers are
therefore never ticked: their timers are ours, and the library ticks only while it leads.

From the leader's death to the next commit, with one survivor holding a longer log than the rest:

| Workers | Also killed | Seeds | Median | Worst |
|---|---|---|---|---|
| 3 | 0 | 40 | 2.47 s | 2.81 s |
| 8 | 0 | 40 | 2.16 s | 2.74 s |
| 15 | 6 | 40 | 2.54 s | 3.59 s |
| 100 | 0 | 40 | 2.20 s | 2.77 s |
| 101 | 49 | 40 | 2.59 s | 5.00 s |
| 1,000 | 498 | 1 | 2.53 s | |

With a bare majority one split vote costs a whole further round, which is the long tail. An idle cluster
sends four messages a second for each follower, and writes nothing.

## Founding and joining

**Problem.** A founder that loses its disk comes back with the same flags. It must not take its old id,
and must not found a second cluster.

- *Ids from the position in the list, and found with a majority.* Rejected on paper. Three of five
  found; one loses its disk; it and the two that had not started are a majority of blanks.
- *Found only when every listed address says that it is blank*, in answer to a challenge from this very
  process, so that a late message cannot stand in. Chosen. The price is that all founders must start
  once. Where that is doubtful, list a few as founders and let the rest join.

Only the founder votes at first, and everyone else is promoted like any joiner. So there is one path
into a cluster, and the first leader needs no election. All vote after 180 ms, at 2 workers and at 200.
Every change of members is a joint consensus of any size, so joiners share entries.

## The disk

One write is under way at a time, and what changes meanwhile joins the next. Messages wait behind the
writes that they speak of. A leader hands over when its disk is 3 s behind entries that the others have
committed, which is never the case when all disks are equally slow.

A wrong first guess: holding *every* follower's message behind its writes. With followers that took 6 s
to write, their heartbeats were held too, the leader stepped down, and nothing was committed. Answers to
heartbeats now wait only for the term.

The log on disk is a file of checksummed records, not `redb`. The whole log is in memory and the file is
read once, so an index and a cache would buy nothing. This was not measured against `redb`. It was also assumed that
a torn or corrupt record needs no repair, since what precedes it is an old disk. [That was wrong](damaged-logs.md).

## With 1,000 real processes

One run each, with an idle cluster on one machine of 32 cores that other work kept at a load average
of about 220. "Next read" is `table list`, which needs a new leader to have committed and been confirmed.

| | Seconds |
|---|---|
| `cluster up`, from nothing | 18.1 |
| Leader killed, to the next read | 4.3 |
| The next leader and 488 more killed, to the next read | 4.0 |
| `cluster up` again, after all were stopped | 6.2 |

The first leader peaked at 22 MB. Why founding takes three times as long as a restart was not profiled.
On a quieter machine, [a later version](a-thousand-workers.md#the-rollup-on-1000-processes-losing-10) was ready in 1.5 s.
