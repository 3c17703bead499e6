# The worst gaps of TPC-H and TPC-DS

## The problem

At scale 5, on six workers of 256 MiB, TPC-H took 2.2 times DuckDB's time by geometric mean, and TPC-DS 3.6 times. The target is 1.5.
TPC-DS had never run at that scale. One answer differed: query 49 ranks two quotients that are both exactly 57/97, and DuckDB's floats do not tie. The reference now rounds them.

The profile was flat, with Snappy first at 6%. So each query's stages were read beside DuckDB's processor time. A mean query of TPC-DS spent 0.38 s in its job and 0.28 s outside it. DuckDB needs 0.18 s in all.

## The changes

Each was turned off alone, for the queries that it should affect. The figures say how many times longer those then took. They are single runs on eight free cores of a busy machine, and repeats differ by 10%.

| Change | Queries | Time | Processor time |
|---|---|---|---|
| An inner join that drops rows goes below an outer join, and a key makes an outer join inner | DS 40, 78, 80, 93 | 1.52 | 1.78 |
| An aggregation above a join is shaped for twenty times the groups that its sample shows, up to 4 million | DS 39, 78 | 1.92 | 0.89 |
| A broadcast's least and greatest keys prune the scan that probes it | DS 12, 20, 21, 37, 58, 82, 99 | 1.25 | 1.47 |
| A join that drops no rows waits for the others | H 7, 9; DS 6, 15, 17, 25, 29, 64, 99 | 1.16 | 1.21 |
| An aggregation computes only the groups that a selective join needs | H 2, 17, 20; DS 32, 92 | 1.16 | 1.15 |
| A Bloom filter stands before a hash table of 20,000 keys or more | H 3, 7, 9, 20; DS 17, 25, 29, 50 | 1.07 | 1.10 |
| The planner has one arena for all its threads | Nine short ones | 1.12, or 16 ms | |
| One thread samples a small file | The same | 1.11, or 15 ms | |
| A sample that passes through joins has 32,000 rows, unless the table is large | 14 mixed ones | 1.05, or 44 ms | 0.89 |

A build side that is costly to scan is now computed once, and not by every executor. TPC-H 2 went from 0.61 s to about 0.4 with that and the cheaper sampling, but 14 mixed queries showed no gain.

The smaller samples are a trade-off. They see fewer repeated keys, so TPC-DS 22 stopped combining, and went from 1.0 s to between 1.5 and 2.1.
The sample now grows with the number of grouping sets, and that query shuffles 24 MiB again in place of 678. TPC-DS 1, 30 and 81 take up to three times the processor time that they did, and no more time.

Together, and with the same day's faster scans, TPC-H takes 1.8 times DuckDB's time and TPC-DS 2.4 times. The jobs alone take 1.3 and 1.5 times. The target is missed.

## What did not help

| Trial | Result |
|---|---|
| Ordering joins by trying each table's filter on a sample | 5% less processor time in eleven queries, and the same time. It is in the history, before `sql: stop trying filters on samples to order joins` |
| Building a plain small table rather than a smaller computed side, to save a stage | The run was disturbed, and processor time changed by 7%. Removed in the same commit |
| Shuffling from a third of the size | Within the noise |
| Not gathering a computed broadcast into one file | Within the noise |

## Wrong guesses

- Fixed selectivities looked like the main fault of the join order. What mattered was whether a join drops any rows at all.
- One task took 4.8 s in TPC-DS 78, and five tasks still took 3 s. Each had one bucket with ten times the expected groups, and spilled it in small blocks. More buckets were needed too.
- [The Bloom filter had been removed](row-operators.md) because lookups were 1.4% of a profile. They are far more in the few queries with keys of several columns.

## What is left

- Every executor builds its own copy of a broadcast, where DuckDB's threads share one. Small workers on one machine therefore do six times that work.
- TPC-DS 4, 11 and 74 group by eight strings of a customer. Grouping by its key first should halve them.
- TPC-DS 9, 28 and 88 scan one table up to 15 times, as DuckDB does. One scan could serve all their aggregates.
