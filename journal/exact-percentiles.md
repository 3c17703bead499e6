# Exact percentiles

**The problem.** Every other aggregate has a state of bounded size. An exact percentile does not: it needs all of a group's distinct
values, and one hub has 30% of the rows. Spark and DuckDB keep those values in one task's memory. A query may also have millions of
groups, so nothing that is per group can be broadcast.

Only the chosen option was built. The others were judged on paper.

| Option | Outcome |
|---|---|
| A list or a map of values as an opaque state | The hub's state exceeds any cap |
| A sketch such as t-digest or KLL | Not exact, and the result depends on the order of the merges |
| Count (key, value), then a window function in the client | Every distinct value passes through one thread, and a window's partition must fit in its memory |
| Rounds of radix selection, with each group's current prefix broadcast as a dimension | Bounded for the hub, but refused when there are many groups. It scans the input once for each round |
| The same rounds, with the join done as an aggregation over a union | Bounded in every case, and needs no new operator. But 64 bits take six rounds of 11, each with its own shuffle |
| Count (key, value), then sort with each group in one task | Bounded, because the sort spills. But one worker sorts the hub alone |
| **Count (key, value), sort by range, and carry counts across the bounds** | Chosen. One scan, the exchange that ORDER BY already has, and the hub spreads over many tasks |

**How it works.** The first job adds the value to a copy of each grouping set. The original set yields a header row with the group's
total and its other aggregates. Rows are sorted by group and value, so one pass with a running count finds any rank. It keeps the
header and at most two rows for each percentile, each with a weight. A second, ordinary job adds up `value * weight`, and runs HAVING,
ORDER BY and the rest. The scheduler did not change.

A sort task that starts inside a group lacks the total and the count so far. My first plan was to avoid that by never dividing a
group, on the guess that dividing one needs a second pass. It does not. The tasks that feed the sort know the range bounds, so each adds
up what it sent to the earlier ranges of a divided group, and sends the sum to the later ones. Those carries are integers that add in
any order, so retries and split tasks cannot change them.

Fractions are decimals of 18 places. As a double, 0.07 times 100 is just over 7, and `percentile_disc` would return the eighth value.

**Measured** once each, on 20 million sample scans by depot, with four workers of 64 MiB on a machine that was heavily loaded by other work:

| Aggregates | Distinct (depot, value) pairs, as estimated | Time |
|---|---|---|
| `avg(weight_g)` | | 0.7 s |
| `median(weight_g)` | 2.2 million | 3.1 s, and 5.4 s in a second run |
| That, `count(*)` and the 95th percentile of `scanned_at` | 22 million | 18.8 s |

In the last, the hub's 6 million rows were spread over 48 sort tasks with the rest. The mean task took 1.0 s and the slowest 2.2 s. The
workers received between 566 and 613 MB each, and peaked at 45.3 MiB. The hub's results equal DuckDB's.

The sort was 12.8 of those 18.8 s. Its rows took 3.0 GB, where the packed counts before them took 0.16 GB.

## Making it cheaper

h2o's sixth query takes a median and a standard deviation of nearly unique doubles, and was the slowest of its ten. Four changes followed.

| What was wrong | Change |
|---|---|
| The other aggregates were computed for each (key, value) and then dropped. For a standard deviation, that was long-integer arithmetic for every input row | The sets that have a value only count their rows |
| A sorted row held its group and value twice, and every other column once | A value's payload is its count, and only the rows at the wanted ranks are decoded |
| The sort's comparison could fall back to the whole row, so it branched at every step. Sorting and `memcmp` had a quarter of the profile | Sort by an 8-byte prefix alone, and then sort each run of ties by its later bytes |
| There were at most 64 sort tasks, each reading directly from every worker | A record names its range, so merge tasks can pass it on, and the cost model plans the sort like any exchange. The bounds are limited to 256 KiB |

I guessed that the first two would be most of the gain. A profile after them still had the sort on top, which led to the third.
They were not timed apart. These are single runs on 30 million sample scans, with eight workers of 64 MiB on eight cores of a busy machine:

| Query | Before, s | After, s |
|---|---|---|
| The median of `shipment_id` and of `scanned_at`, as one group | 6.2 | 3.0 |
| The median weight of each of 12 million shipments | 4.4 | 3.4 |

For the median of `shipment_id` by depot over 40 TB on 800 workers, the cost model's estimate fell from 16,900 s with 64 sort tasks to
900 s with 5,577. Nothing of that size was run. The grid and the reduce-side merge were checked against DuckDB on four workers.

**What was left.**

- DuckDB is still [several times faster](standard-queries.md) on that query. It gathers each group's values in memory and selects
  one, while here every value crosses two exchanges. Doing the same for groups that are known to be small would be a second mechanism.
- It is still two jobs. The second reads at most three rows for each group and percentile, and took 0.02 and 0.6 s above.
- The sample has 131,072 rows, so 5,000 ranges get about 25 each, and will be uneven. A sort task cannot be split.
- A grouping set that is listed twice is refused, because its two copies would merge in the sort.

## Selecting within small groups

h2o's sixth query still took 3.1 s on one large worker, against DuckDB's 0.45. Its 10,000 groups have 3,000 values each.

| Option | Seconds | Verdict |
|---|---|---|
| `row_number()` and `count()` over a window, written by hand | 1.5 | It sends every row, so it loses where values repeat. The optimizer has no sample to choose by |
| A window that only brings each group together | 1.8 | That was the floor for selecting in the window operator |
| **Route a group's values to one task, which selects among them** | **1.2** | Chosen. The group stage fell from 1.48 to 0.27 s, and the sort from 0.93 to 0.03 |

It is a filter, and not a second way to compute percentiles. Each selected value takes over the rows of its dropped neighbours, so the sort finds the same
values at the same ranks. A task that runs out of memory passes its values on unchanged, and so does a fragment. Two attempts can therefore differ, so a group's rows
all go to one sort task.

The planner chooses it only if the sample shows no group that is hot or too large for a task. A group that the sample misses is counted and sorted by one task, which spills.
Percentiles of strings, and queries with DISTINCT, always sort. What is left is the map, at 0.65 s. With eight workers of 64 MiB the query takes 1.3 s.
