# Hot partitions that the sample misses, and large limits

## The problem

A window's hot partition is [cut into segments](hot-rows.md), but only if the planner's sample shows its key. That sample has 16 places, each at the start of a row group or of a text file. A key that it misses stayed in one task,
and failed the job if no disk held it (bug 891). The leader did split that task, but a hash cannot divide one key.

Cutting needs bounds on which everyone agrees. A fragment of the split's first step sees only some producers, so it cannot find those alone.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Sample within row groups | It finds the key of the test, but not one in a compressed text file, or one that a join or an aggregation makes |
| Sample every window's input during the job, as a large sort does | A second scan for all, to help a few |
| Each fragment cuts at its own quantiles, and the second step reads the buckets that overlap its part | If the input is in the window's order, every fragment has other quantiles, so each reader fetches nearly all rows |
| The same, with buckets of its own for each fragment | A reader asks each holder for each span, so its requests grow with the fragments times the workers |
| Buckets that are prefixes of the order's key, which fragments choose alike without talking | It needs no new message, but thousands of fragments have more prefixes than a run has buckets |
| **The attempt that finds its input too large returns the bounds** | It is the one place that sees all producers before the split |

That attempt cannot read its input, which is what the split is to avoid, and the first bytes of it would come from a few producers. So each producer copies one row in 2,048 to one more bucket of its range. The choice is by the hash that
the row's checksum needs anyway, mixed with the producer's number, so every attempt copies the same rows, and equal rows are not all copied or all left out. No reduce task reads that bucket, and the checksums leave it out.

The leader does not look inside the bounds. It hands them to every fragment as the task's *guide*. The first step then is a producer of segments and carries, with the code that the planner's segments use, and each fragment of the
second step takes its share of the segments. The scheduler's decisions are unchanged. The guide is a field of format 15, and without it the task is split as before.

## Large limits

`ORDER BY … LIMIT 4000000` sent each task's first four million rows, which is all of them, to one task. So did any `OFFSET`. A window already numbers one huge partition in segments, and breaks ties as a sort does. So such a limit is now
`row_number()` and a filter, if at least 100,000 rows are wanted and one task would get two million. The statement's own result is then sorted again by ranges. An aggregation leaves such a limit to that sort.

## Measurements

Eight local workers of 128 MiB, one run each. The machine was too busy for times, so these are bytes.

| Query | Shuffled, MB | The busiest worker received, MB |
|---|---|---|
| `row_number` of 4 million rows with two missed keys | 27.81 → 27.83 | 22.3 → 10.9 |
| `row_number` of 12 million rows with even keys | 71.74 → 71.82 | 11.0 → 12.1 |
| A subquery with `LIMIT 4000000` of 12 million rows | 59.7 → 71.9 | 54.8 → 12.4 |

So the copied rows add a thousandth to a window's shuffle. A large limit shuffles more in all, since no task drops rows before it.

## What is left

These are still not divided if the sample misses their key:

- Several windows that share one task, since the later ones rely on whole partitions.
- A window for which the planner has cut another key, since such a task is never split.
- The windows that cannot be cut at all, and `dense_rank`, which the planner has to rewrite.
- A percentile. Its group's counting is split, but the sort that follows has its bounds in the plan, and carries of its own that a fragment cannot make.

A limit's bounds come from the planner's sample, so a limit over a sum or a rank can be uneven.

## Long rows

Bug 3362 came with this change. An independent model tester put a few long rows, which no sample shows, into a missed partition. The carries were sized by the sample's mean row, and every fragment sends its rows to every segment.
With `lag(s, 20)` and rows of 400 KB, workers of 64 MiB received 1.66 GB for a shuffle of 68 MB. With rows of 1 MB, a job that had taken 13 to 33 s had not ended after 150. With rows of 2 MB and six calls, it ran out of memory.

| Option | Outcome |
|---|---|
| Cut no partition whose carries could hold strings or nested values | Built, in the commit "datasource, exec: keep a row sep=, and renamed empty strings, and carry no long rows". The job with rows of 1 MB took 11 s. But `lag` beside any short string was back in one task |
| Copy every long row to the sample | Not built. It doubles the shuffle of a table whose rows are all long |
| **Each producer reports its longest row for each range** | Chosen. It is one record in the sample's bucket, and only if that row has over 1 KiB of strings |

The guide then takes that length for the memory of the carries, and makes each segment as large as the longest carries that 16 fragments could send it. So a few rows of 2 KB change nothing, and rows of 400 KB keep a small partition in one task, as in 0.4.0.
The record names no key, so a long row of another key in the range counts too. The cost is one pass over the offsets of each batch's strings.

The tests are `a_missed_partition_of_strings_is_divided_unless_its_carries_would_be_too_long` in `tools/reproductions/hot_rows.py`, and the first report's case in `slow_windows.py`.

That caution has a cost, which an independent model tester measured (4105). One row of 1 MB among four million keeps a missed key on one worker of 64 MiB, which then receives 92% of the shuffle in place of 34%, as in 0.4.0.
It stays, because any row can be the one that a fragment copies for every segment.

**Rows of 2 MB** with five calls are at the limit of a worker of 64 MiB, whether or not the partition is cut. The new build passed three runs of three, in 48 to 141 s on a busy machine. 0.4.0 passed one, in 144 s, and ran out of memory in two.
A key that the planner's sample finds is still cut by the mean length of its rows, as in 0.4.0.
