# Joins, unions and an aggregation of an aggregation, on the workers

**The problem.** A job was one aggregation of one table. A new user could not join a depot to its region, or remove
duplicate scans before counting them. DataFusion can do both in the client, but only by pulling the whole table through
one process. These operators had to run on the workers and keep the four promises, without slowing the rollup.

Only the chosen options were built. The others were judged from the code and by arithmetic.

## An aggregation of an aggregation

| Option | Outcome |
|---|---|
| Two jobs, with the first result saved as a table | Rejected as the usual way. Removing duplicates leaves nearly all of the input, which would be written as Parquet on three disks and read again. The client would also have to stay until the second job starts |
| A general graph of stages | Rejected. The scheduler's lineage, layout and splitting all assume a chain |
| **A longer chain, in which a group task is the map task of the next aggregation** | Chosen |

A distinct task already wrote a run for the next exchange, so the scheduler needed no new kind of stage. A group is
complete and exact when it leaves its task, so the next aggregation gets the same rows from every attempt. Coverage,
recomputation and the splitting of tasks therefore apply unchanged. Each aggregation numbers its own exchanges from zero,
and the merge and reduce operators do not know that there is a chain.

The scheduler did know one piece of GROUP BY arithmetic: before a commit, it multiplied the map's rows by the number of
grouping sets. Tasks now report the rows that they sent towards groups and the rows that their groups counted, and the
scheduler compares the two sums.

The planner has no sample of an intermediate result, so it aggregates its sample of the input and uses those groups.
Their keys are realistic, but their counts and sums are too small. A plan that groups by such a count is estimated
badly, which costs only time.

## Getting a dimension to the workers

| Option | Outcome |
|---|---|
| Put its rows in the plan | Rejected. A plan passes through the Raft log, and is limited to 2 MiB at a cap of 64 MiB |
| A stage that builds it, and a broadcast through the shuffle | Rejected. It adds a second kind of dependency to the lineage, and a second kind of loss |
| Shuffle both sides by the join key | Out of scope. It would also bring back the hot key, which the rest of the design avoids |
| **Each executor scans the dimension's files, and caches the hash table** | Chosen |

The files are pinned like any other input, so the table is only a cache and there is nothing new to recover. The cost is
that every executor reads the dimension. A dimension that is a cluster table is served by only its few holders, and we
have not measured that on many machines. An executor also reloads it after it has run another job's task.

An aggregated subquery, such as the ten largest customers, cannot be scanned. It runs as a job of its own, and the next
job pins its result like a table. An aggregated branch of a union does the same.

## A dimension that does not fit

A hybrid hash join would spill the map's rows too, which is a shuffle of the large table. We refuse instead. The planner
loads each dimension with the workers' own code, because it needs it to sample the join's output anyway. It therefore
knows the size, and subtracts it from every task's budget. The limit is a third of a task's memory, because a column is
briefly held twice while it is built. That is 14 MiB at a cap of 64 MiB, and 315 MiB at 16 GiB with four cores.

A refusal extrapolates the size from the rows read so far. For 620,000 customers it said 46 MiB, and the real size was 42.

**A weakness.** A task's memory stays at 128 MiB over a wide range of caps, so dimensions are limited to 42 MiB there,
even though the worker has far more memory for runs. Sharing one table among a worker's executors would lift that.

## Semi and anti joins

`IN`, `NOT IN`, `EXISTS` and the semi and anti joins are all one operator, a mark join, which adds a Boolean column. A
filter on that column does the rest. `IN` then also works inside `OR`, in the select list and in an aggregate's `FILTER`,
and the rules for NULL are in one function.

## Costs

These are nanoseconds of processor time for each input row, over all processes. The input was 48 million scans in
memory, on four workers of 64 MiB. The machine was busy with other work, so each is the range of three alternated runs.

| Query | Nanoseconds a row |
|---|---|
| A count and a sum by depot | 15 to 18 |
| The same by region, through a join to 2,001 depots on a string | 23 to 30 |
| The same by `route_id % 50` | 20 to 26 |
| The same through a join to 200,000 routes on an integer | 38 to 53 |
| `SELECT DISTINCT` of four columns, which removes nothing, and then the join to depots | 158 to 221 |
| The rollup | 187 to 214 |
| The rollup at `120d17b` | 249 to 262 |

The rollup's gain comes from other changes. It has no pipeline, so it pays one call for each batch.

The first hash table held every key in Arrow's row format. In a build with overflow checks, the join to routes then took
about 2.8 times as long as the query without it. With integer keys stored in the table's entries it takes about twice as
long, though in a release build. A key from a Parquet dictionary is looked up once for each value of the dictionary.

## What the tests found

The first 120 random relations that were compared with DuckDB found one bug, which failed 16 of them: a join evaluated its
condition on an empty batch that had no columns. None gave a wrong answer.
