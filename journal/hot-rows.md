# Hot keys of joins, and hot partitions of windows

## The problem

An aggregation can combine a hot key's rows. A join or a window must keep them, so a key with 30% of the rows gives one task 30% of the work, on any number of workers.
Whatever divides those rows must put the same multiset in each bucket in every attempt, in whatever order they arrive.

## Joins

| Case | What happens |
|---|---|
| A NULL key | The producer drops the row. If the join keeps it, it goes to any partition, by its content |
| A key that the sample shows, if build rows may be copied | Its probe rows are spread over several ranges, by their content and their producer's number. Each of those ranges gets its build rows |
| Any other key | The leader splits the task, as it does for a hot DISTINCT value |

Content alone cannot divide equal rows, and the producer's number alone is too coarse when there are few producers. So both are used.

A split task does not know its hot key. Three ways to find it were considered, and only the last was built:

1. Spread all probe rows, and give every fragment the range's whole build side. With 24 fragments and 24 ranges, that builds the whole join once more.
2. Call a key hot after its thousandth row. That depends on the order of arrival.
3. Count the probe rows of each new partition in a pass of its own. Counts do not depend on the order. Each fragment lists what it spread in a bucket that all others read, so they
   fetch only those partitions' build rows. It costs one more fetch of one range's probe side.

The first plan was never to copy a side that the join preserves, and to rewrite a skewed full join as two joins. That needs the hot key in the sample, and does nothing for
`shipments LEFT JOIN scans`. Instead the copies only make pairs. The fragment that owns a build row decides whether it has no match, from *witnesses*: the spread rows without their
repeats, which for a join without a condition is about one row a batch.

A key that is hot on the build side is treated in the same way, with the sides swapped: its build rows are spread, and probe a table of its few probe rows.
Each fragment decides from its own rows, so two may spread different sides of one key. Those rows would never meet. The directory shows that, and the build rows are then all read together again.

## Windows

A hot partition is cut into *segments* of its order, with bounds from the sample.

| Option | Cost |
|---|---|
| Each segment hands its state to the next | They run one after another |
| A first job sums each segment, and a second adds the prefixes | The input is read twice, and `lag` needs something else |
| **Producers send carries** | Each producer sends each segment two records, and the few rows that a frame can reach |

One rule gives the copied rows for `lag`, `lead`, ROWS frames, `first_value`, `last_value`, IGNORE NULLS, `min` and `max`: the first k rows in some order, among those on one side of the
segment. The window then runs unchanged over the segment and its copies, with counts and exact sums that do not start at zero.

Counts of distinct keys do not add up, so `dense_rank` becomes two windows. The first marks one row among each set of peers, and the second counts the marks.
The first plan was a grouping and a join, which would take three exchanges and read the input twice.

These are not cut, and run in one task that spills: RANGE and GROUPS frames with an offset, DISTINCT or a percentile over an unbounded frame, frames that reach over 1,000 rows,
and a partition that the sample misses.

## Filtering the larger side

A selective side that is too large to broadcast, or that is the outer side, has its keys broadcast as a Bloom filter of two bytes a key. For 5% of the shipments, left joined
to 20 million scans, the job shuffled 13 MiB. The join of all shipments shuffles 430 MiB.

## Measurements

20 million scans on six workers of 256 MiB. Each figure is one run on a busy machine.

| Case | The stage's time |
|---|---|
| Running sum by depot, with the hub in one task (beside `dense_rank`) | 2.3 s and 2.7 s |
| The same in segments (beside `rank`) | 1.1 s and 1.5 s |
| Left join with a key of 30%, split at run time | 0.8 s |
| The same, spread from the sample | 0.6 s |
| Full join with that key, which is always split at run time | 0.8 s and 0.9 s |

With a key of 5%, spreading from the sample showed no gain over splitting.

In `bench/skew.py` with 20 million rows, a quarter of its full size, every answer was exact with and without a lost worker. The busiest worker received 1.01 to 1.14 times the mean.
With 8 million rows, it received up to 1.51 times the mean.

With 10 million rows, in one run each:

| Case | Before: clean, one worker lost | Busiest worker | Divided | Busiest worker |
|---|---|---|---|---|
| A key of 30% on the build side | 3.2 s, 4.1 s | 1.39, 1.05 | 1.9 s, 2.7 s | 1.06, 1.14 |
| `dense_rank` over all rows | 1.3 s, 1.2 s | 5.00, 4.00 | 0.7 s, 1.3 s | 1.04, 1.07 |

The later build has that day's other changes too.

## Wrong guesses

- A window whose calls cannot tell peers apart skips the tie-breaker, which saves sorting. But a segment tells its own rows from copies by their place in the order. The property test found
  copies in the output of `min_by` over a whole partition.
- Both sides of a join first had one record kind. Every direct exchange worked, because no run held both. The first merge level did not.

## What is left

A window's partition that the sample misses was not divided, [until later](missed-hot-keys.md). All producers must agree on its bounds, so a split task seemed to need a third step that samples it.
Sampling every window's input during the job, as a large sort does, would cost them all a second scan.

This is bug 891, and it can fail a job. With 30% of 16 million rows in one partition, on eight workers with disks of 64 MiB, the window took 2.4 s if the sample had the key. Otherwise its task
filled each disk that it ran on, and the job failed after 30 s. With disks of 1 GiB the times were 1.7 and 2.2 s, and for a median 6.5 and 9.7 s. Sampling within Parquet's row groups would find this key,
but not one in a sorted CSV file, or one that an aggregation makes. It was not built.

A key that is hot on both sides has all its build rows read by every fragment.
