# Cutting a statement into stages

## The problem

The workers ran only aggregations, with small joins below them. Everything else ran in one client process, in DataFusion. Of the 15 steps of a parcel carrier's night, 2 ran on the workers,
10 in the client at up to 30 times DuckDB's time, and 3 were refused. A join to a table of 65 MB asked for workers of 6 GiB. The scheduler could already run
[a graph of stages](stage-graph.md), but the planner made only chains, and an executor refused anything else.

## The shape of a stage

A task is a source, a pipeline and a sink. An aggregation is not an operator in that pipeline: its first half is a sink, and its last stage is a source.
So it keeps its own exchanges, records and budgets, and can stand anywhere. The rollup's `EXPLAIN` was the same, byte for byte, before and after.

The first sketch allowed one blocking operator in a stage. Windows and sorts became ordinary pipeline operators instead, which hold rows until they are flushed. The same code
then gives a top K before an exchange, the final sort after it, and several windows over the same partitions behind one exchange.

## Options

These were reasoned about, and only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| How a merge task routes a row | Hash its keys again | Each way of routing, such as ranges, copies and hot keys, would need code in the merge too |
| | **The row carries its bucket** | It costs about 10 to 14 bits of each row. A producer can send any row anywhere, and an aggregation's sort now uses the same merge |
| Where the sides of a join lie | All of a range's build buckets, then its probe buckets | A task would have to hold the whole build side, or read its buckets out of order |
| | **Each partition has a build bucket and then a probe bucket** | Buckets are read in ascending order, and only one partition is in memory |
| A broadcast's size | The planner loads it, and refuses it if it is too large | That was the old way. It cannot measure the result of another stage |
| | **Estimate it, and let the executor spill** | A table that is larger than expected first takes memory from the task's buffers, up to half, and then goes to disk |
| A sample above a join of two large tables | Join the two samples | They have almost no keys in common, so the aggregation above would be planned for no rows |
| | **Pair their rows as they come, and take the size from a formula** | Each column keeps its values, which is what dictionaries and counts of groups need. If one side was read whole, the real join is used |
| A scalar subquery | An earlier job, whose value becomes a literal | That was the old way. It prunes files, but the statement ends with its client, and a lost result cannot be computed again |
| | **A broadcast of one row** | Each task puts the value into its filter before it opens its split. So row groups are pruned, but every file's footer is read |
| Materialized files | Arrow IPC | It is not compressed, and has three replicas |
| | **Parquet, with intervals and times stored as their bits** | The reader and the writer are bounded already |

An estimate for an exchange of rows is never below a twentieth of the scans that feed it, up to one task for each slot. A filter that the sample misjudges would otherwise leave a large join to one task.

## The checksum

Coverage cannot see that two attempts of a task wrote different rows. So both ends of an exchange of rows add up their records' hashes, and the leader compares the sums before it commits.
That forced one rule: a task whose pipeline keeps only its first rows is not split, because its fragments together would keep more.

## Bounds of a sort

The first rule was that the job samples the rows itself only above an aggregation, a window or a join of samples. A test of a plain sort then gave one task over 1.5 times the mean.
The planner reads only the start of a CSV file, and only 16 places of any table, and that input was in order. Sixteen places cannot divide a table that is in time order among 800 workers either.
So a large sort now takes its own sample of text, and on more than 8 slots. The sample is the 16,384 rows with the lowest hashes, which is the same in every attempt. It costs a second scan, or a
materialized edge if the rows come from an exchange.

## What still takes two jobs

Planning needs the value of `LIMIT (SELECT …)`, and of a few arguments such as that of `round`. The client computes it with an earlier job, and reads it at once.

## Figures

All were taken on a machine with three times more busy threads than cores, so wall times are left out.

| What | Result |
|---|---|
| The 121 queries of TPC-H and TPC-DS, planned for 1 TB on 800 workers of 64 MiB | All fit. The median has 6 stages and the largest 34, merge levels included |
| 48 million scans joined to 6 million shipments and grouped, on 6 workers of 64 MiB | It was refused. Now the largest worker's peak is 36 MiB, and the client's 115 MiB |
| The top 10 of each depot, from the same scans | The largest worker's peak is 21 MiB. The client took 1.8 GiB for such a query, and now takes 98 MiB |

## A wrong guess about partitioned exports

A filter of 2 million scans took 1.1 to 1.3 s of processor time, and 2.9 to 3.1 s with `--partition-by`. The export sorted its rows in Arrow's row format, which looked like the cause.
With the columnar sorter it took 3.1 s, so that change was removed again. The profile is flat: the export decodes and encodes the whole result a second time. Only partitioning in the job's last stage would save that.

## What is not built

- The last stage saves three replicas, which are then exported. It could stage its files at the destination.
- The choice between a broadcast and a shuffle comes from estimates, and is not revised when the real size is known. That would have to amend the graph of stages in the log.
  A side whose size is a guess is broadcast only if four times as much would fit. Otherwise it is shuffled, and its key filter gains as much as it really is small.
- A stage's id is one byte, and is stored in the log. A statement of 130 aggregations therefore exceeds the 255 stages, although it ran as 130 jobs before.
- A scan of materialized files reads all their columns, and has no locality. Runs stay on disk until the job ends.
