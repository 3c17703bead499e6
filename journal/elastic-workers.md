# Elastic workers

## The problem

Every worker voted. So losing 60% of the machines at once ended the cluster, although the input was external and every machine was replaced. A commit went to
every worker: 9 ms at 5 workers, and 257 ms at 1,000 processes on six cores. At 1,400 workers of 64 MiB the leader ran out of connections, evicted some, and
declared 392 deaths with 4 workers dead.

A small fixed set of voters cannot keep the promise that any minority may be lost. So there are two roles, and the promise names the members.

## Decisions

**Not Raft learners.** Each join would change the membership, which voids restart markers, and each entry would still go to every machine. An elastic worker has only a
session. Sessions already void all work at a change of leader, and already rebuild a job from what the workers report, so recovery needed no new code.

**The id is a hash of the address.**

| Option | Why not |
|---|---|
| The leader numbers them | A new leader must not reuse a number, and must recognize the old ones. That needs the log, or the term in the id and a handshake |
| Random at each start | A worker that keeps crashing would look like many. A task fails its job after crashing *two* workers, and a worker that keeps restarting is excluded by its id |
| Random, and kept on the disk | A copied machine image gives two workers one id |
| **A hash of the address** | Chosen. A restart is seen at once, as for a member, and an address that was looked up never goes stale. Two of 4,000 collide once in 35 million times, and the second is refused |

Putting an IPv4 address and a port *into* the id would have needed no lookups at all, but would have left out IPv6 and host names.

**The worker finds the new leader.** The alternative was a roster on every member, so that a new leader could call everyone. That is members times workers. Instead every
other heartbeat asks for an answer. After 300 ms without one the worker asks the members in turn. An election takes at least a second, so the search has begun before there is a winner: with real
processes, the three survivors of seven had registered 25 to 196 ms after the election. Members are told only *how many* elastic workers there are. Without that number a new leader ends its sync with
the members alone, lays its grid out for them, and cannot adopt the merged runs that arrive later. If some died with the leader, the sync lasts its whole 0.7 s.

**Files go only to members.** The writer of a result used to be its first holder. An elastic writer sends three copies and keeps none.

**Only members judge the leader's link.** A leader gives way if most workers are late, and a loss of 60% of the elastic workers looks just like that.

**The time bound counts only the members,** because the promise must hold with no elastic worker left. A declared smallest fleet would give a tighter bound, but would fail jobs that
could finish, and needs a setting.

## What the simulator found

It runs 1,500 seeds of mixed clusters, and two of 4,000 workers. In each, up to all of the elastic workers vanish at once, several times, and that excuses no failure.

- **Reports evicted each other.** A report named every lost worker, and all reports share 256 KiB. With thousands of losses a client found its job's report gone seconds after the
  job had ended. A report now names 256.
- **Repair was too slow.** Five members held thousands of files for each table, and each repaired 32 a second. My first guess was that the leader's pass every 500 ms
  set that pace, but a pass at every tick still missed the limit of 120 s. A target looks for new moves, and reports finished ones, only every 300 ms. A target that finishes its 32 moves
  between two passes now gets 256.
- One seed ran out of time because of a mistake in the new scenario: the share of oversize tasks was still derived from the four members, and not from the 82 workers that the job was planned for.

Reading found two more. A leader of 64 or more workers runs no tasks, so a sole member would have watched its job stall once the others were gone. And a job may have 32,768 tasks
for each 64 MiB of a bare majority, so a few survivors could have gone over their caps on the records alone. They now refuse further tasks.

## With real processes

These are single runs of the rollup of 24 million rows, on eight cores of a busy machine. The lost workers fell silent. Every answer was exact, and no live worker was declared dead.

| Cluster | Loss | Clean | With the loss | Input read again |
|---|---|---|---|---|
| 5 members and 15 elastic workers, with links of 1.5 MB/s | 12 at 75% of the time, replaced at once | 64.3 s | 102.8 s, or 1.6 times | 60% |
| 5 members and 395 elastic workers, with TLS | The leader and 240 at 40% of the time, not replaced | 12.0 s | 11.5 s. The cores are the limit, so this shows only that it ends | 63% |

## Spark's dynamic allocation

The plug-in started no workers there, because Spark may remove a majority of the executors. I expected elastic workers to be the answer, with the only member on the driver. But every result would then pass
through the driver's disk. And it would not solve the larger problem: Spark sees one idle task for a whole job, so it starts no executors for it, and removes those that it has.
So a job now has an idle task for each GiB of input, and the workers stay members. Between queries a lost majority costs nothing but a new cluster, which the driver now founds at once, and not after 15 s.

## The autoscaler's metric

Busy slots are useless, because one job fills any number. The count of waiting tasks, which Spark uses, asks for 124,000 slots for 100 TB. The metric is
the remaining slot-seconds over the time to the deadline, which does not change when the autoscaler acts on it.
