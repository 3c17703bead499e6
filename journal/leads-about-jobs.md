# The leads about jobs

Independent model testers had seen these once, or suspected them from the code.

| Lead | Verdict | Evidence |
|---|---|---|
| `recompute_on` holds a task that `take_pinned` then drops | [Fixed, bug 1184](bugs/remapping-without-a-broadcast.md) | |
| Slow planning is refused because "thousands of jobs have ended" | [Fixed, bug 1180](bugs/slow-planning-on-a-busy-cluster.md) | |
| Every task fetches every tiny file of a broadcast CTE | [Fixed, bug 1183](bugs/broadcast-of-a-shared-cte.md) | A CTE with one reader was gathered already |
| 250 small jobs take the leader of 1,000 workers to 63 MiB | [Fixed, bug 1182](bugs/small-jobs-on-a-large-cluster.md) | |
| A job outruns its time limit | Not a bug | See below |
| `EXISTS` with a key that is hot on both sides does not end | Not a bug | See below |

## The time limit

With `--time-limit 8s`, a job that ran alone failed after 8.1 s. Four together failed after 27 to 28 s, and one whose leader was killed twice after 22 s. Promise 4.3 leaves out waits for slots and
changes of leader, and bounds the total at twice the limit plus an hour. The jobs that had passed 120 s under a limit of 60 all ran among faults of the leader. The one of 22 minutes under 986 s was within the bound
too, but its logs are gone. The option's help now says what is counted.

Carrying the used time over to a new leader would need another field in every task, and would fail jobs that faults had only delayed.

## EXISTS

On four workers, 30% of 4 million rows had one key on both sides.

| Further condition | Time |
|---|---|
| None | 0.8 s |
| `b.x > a.x`, `b.id <> a.id`, or `b.x > a.x AND b.s <> a.s` | 3.0 to 4.1 s |
| One that almost no pair meets, such as `b.id > a.id AND b.id < a.id + 3` | It failed at its limit of 15 s |

A row without a match must be tested against all 1.2 million rows of its key, as in any hash join. Avoiding that needs a join by ranges, which is a feature. The job does end at its limit.

## The simulator's seed 7800

It took 11 processor minutes, which was blamed on [the wait for holders](bugs/holders-that-restart.md). That wait did cause needless attempts: 52,930 failed, and 14,671 once tasks paused for longer.
But the seed still took 10 minutes. It removes 345 of 1,000 members, and half of its time went to copying every member's record, on every worker, at each change. The copies now share the records, and it takes 7 minutes.
Each change still costs every worker a pass over the members, and the simulator runs them all on one core.

## Many projected passes, and a join that passed its limit

**With room for a quarter of the shuffle, some jobs projected 70 to 1,188 passes.** That message comes only from a chain of exchanges in passes. Those share the space, and each pass of a later one repeats all of the earlier ones.
Two equal exchanges with room for a quarter of one need about nine passes each, and so 89. The manual gave only the figure for one, and now says that they multiply.

The projection was also too gloomy. It assumed that the present passes' width would last, although other exchanges or other jobs had most of the space only for a while. In seed 102 of the scheduler's test of graphs, it gave up a job
at 59 s for 91 passes, and that job ends within its bound if it is left to run. It now projects with all the space that the chain could get. The tester's jobs were not kept. In 64 others, ten or four at once on disks of 40 to 80 MiB, none failed.

**A join of the fuzzer passed its limit of 40 s.** The scheduler ended it on time. It is a FULL JOIN whose condition compares a column with a correlated subquery. The plan joins on that BOOLEAN before the selective key, and expects 36 billion rows.
