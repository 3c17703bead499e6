# Reading less for short queries

**The problem.** ClickBench's queries took 1.9 times as long as in DuckDB by geometric mean, and some took 30 times as long.

**How it was measured.** The queries have ClickBench's shapes and numbers, on the 100 million generated rows of `bench/standard.py`. One worker had 8 cores of a busy
machine. Each figure is the seconds of the map stage, in the best of up to three runs. Another 0.07 to 0.15 s passed outside the job.

**The result.** With all the changes, and the other work of 0.3.0, ClickBench's ratio is 0.98 and its worst is 2.2. That of h2o fell from 1.65 to 1.38, which
**misses** the target of 1.0. Its short queries spend half of their time outside the job. Two of our own workloads also stay behind DuckDB:

| One worker, seconds | 0.2.1 | Now | DuckDB |
|---|---|---|---|
| Few groups, 144 million rows | 1.28 | 1.11 | 1.26 |
| TPC-H Q1, 30 million rows | 0.36 | 0.29, of which the job takes 0.20 | 0.21 |
| The pivot, 24 million rows that DuckDB wrote | 0.41 | 0.32, of which the job takes 0.18 | 0.17 |

## What each change gained

| Cause | Change | Query | Before | After |
|---|---|---|---|---|
| `x <> ''` took 200 ns for each empty value | Compare the length | 13 | 2.92 | 0.67, with the next |
| Each of 192 tasks decoded a footer of 20,000 column chunks | An executor's first task leaves an index of at most 32 KiB | 2 | 0.34 | 0.10 |
| Tasks of half a million rows combine little | Size splits by the columns read | 16 | 0.70, and 0.15 to group | 0.42, and 0.07 |
| `ORDER BY` with `LIMIT` read every row | A bound from the sample | 24 | 3.18 | 0.05 |
| `min` and `max` did too | The bounds of row groups stand for their rows | 7 | About 0.1, with the index | 0.04 |
| Ninety sums of `x + n` | `sum(x) + n * count(x)` | 30 | 4.10 | 0.15 |
| Keys such as `x - 1` beside `x` | Compute them for each group | 36 | 0.73, and 0.21 to group | 0.42, and 0.13, with the index |
| Updates of one group wait for each other | Reduce them in registers | 4 | 0.28 | 0.12 |
| UTF-8, small integers and dictionary conditions were scalar | SIMD | 26 | 0.24 | 0.13, with the larger splits |

The first cause was on nobody's list, and slowed nine queries. The bytes of an empty constant have no valid address. `memcmp` reads them with a masked load, which
the processor handles slowly if the page is missing.

## Pruning for a limit

| Option | Verdict |
|---|---|
| Tasks share their current last key, as DuckDB's threads do | Not built. A task's output would depend on timing, so a recomputed run could differ from the one that its reader had counted |
| Each task prunes by its own last key, and reads both ends of its split first | Not built. A split of a large table has only a few row groups, so it would save little |
| **The planner filters by the sample's `n`th key** | Chosen. Every task gets the same ordinary filter, in S3 too |

A false sample could now lose rows, which no other estimate can. So the last task fails the job unless `n` rows arrive. If they do, they include the true first `n`.

The sample starts at the table's first row, but its last stratum may be 6% from the end. So the latest rows of a table in time order cost up to 6% of a scan. A filter that
fewer than `2n` sampled rows pass gets no bound.

## Splits

Splits of 363 MiB, two for each slot, were as fast as any for narrow columns. We chose at least three for each slot, and stop at 24 MiB of columns or 5 million rows, so that
the tasks of a large job, and the cost of losing one, stay as they were.

Small files of a cluster table shared a task only if they were adjacent and had the same holders. The planner now sorts them by their holders, unless their order reaches the result.

## What was not built

- **`count(*)` from the footer.** It takes 0.03 s as it is.
- **Pruning files by the bound.** A scan may have other readers, so only the workers use it.

Medians have [their own entry](exact-percentiles.md#selecting-within-small-groups).

## Extremes from statistics were removed

Pruning needs bounds to be true. Taking them for `min` and `max` also needs them to be values, which promise 1.1 had never assumed, and it turns any flipped bit of a bound into a wrong answer.

| Option | Why not |
|---|---|
| Trust only a file that says that its bounds are exact | The flag is in the same footer, which has no checksum |
| Trust only a cluster's tables | `table put` stores another writer's file byte for byte, and our own files name only the library that wrote them |
| Read the row groups that the bounds point to | Exact, but a task has only a few row groups, so it would skip little. To gain, the planner would have to read every footer |

None was built. Such a query now scans its column, as in 0.2.1.
