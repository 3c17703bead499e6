# Fewer bytes, and rare rows that cost only their own time

**The problem.** With [the row format](row-format.md), 9 billion rows on 188 workers [sent 20.9 bytes a row](separate-machines.md), where `120d17b` sent 19.3.
The distinct stage moved the same 215 MB/s a machine with both, so its time is set by bytes, and one byte is about 3.5% of that night.
One outlier in 1,000 rows had also been measured at 1.22 to 1.36 times the cost, where 1.1 is allowed.

**The method.** All figures are from one Xeon with a load of 80 to 140 on 32 cores. Builds that are compared ran at the same time on the same eight cores, each with
8 workers of 64 MiB. The codec and the counter were also timed alone, on rows drawn from a table of 9 billion, as the best of 5 to 15 rounds.
Answers matched the earlier builds' by row count and a sum of row hashes. **Nothing here was timed on separate machines.**

## Where the bytes go

At 9 billion rows the first exchange took 18.8 bytes a row, as the runs of 8 workers do. But there an eighth of them stays on its worker, and here nearly all are sent.
The partials took 2.3 bytes, against 1.6, since there are more rare customers and a second level.
**The wrong guess** was that small blocks and their headers were to blame. A block has about 600 rows there, and its header is a quarter of a percent of it.

| Bits, by arithmetic from the layout | Shipment | Customer | Time | Route | Charge | Weight | Depot | Padding |
|---|---|---|---|---|---|---|---|---|
| | 52 | 27 | 17 | 17 | 13 | 11 | 9 | 3.5 |

## Attempts at fewer bytes

| Attempt | Result | Verdict |
|---|---|---|
| **Sort each block** by about ten of its bits, store those in Elias-Fano coding, and drop the rows' padding | 18.84 to 17.39 bytes a row, for 12 ns at the writer and 8 at the reader | Kept where bandwidth is short |
| The same, copying with SIMD | 11.8 and 7.9 ns, against 12.3 and 8.1 | Kept, since it needs fewer copies of each loop |
| **A full table keeps its most frequent groups**, up to a third of them | 15% fewer partials from a task of 8 million rows, and 8% fewer bytes of them on 96 million rows in all. The count takes no longer | Kept |
| **Store the hash in place of any id**, where only an id of one word in the first vector was | String tracking numbers: 19.7 to 18.8 bytes a row. UUIDs: 219.5 to 217.9 MB | Kept. It removed the path that decoded a row to move it |
| A sample and dictionaries four times as large | 18.74 to 18.34 bytes a row | Dropped. It is 2%, and planning and sending the plan would take about as long as it saves in a job of 30 s |
| Emit a table's groups last to first, so that the large ones widen the layout last | 1.610 to 1.624 bytes of partials a row with 374 buckets, and 1.477 to 1.448 with 24 | Dropped. The layout changed more often |

The sort was estimated at 11 ns, and takes 20: the two ends run about 165 instructions for a row. That is a loss where the cores are the limit, and it was nearly dropped. It stays because the
network-bound stage has idle cores, and so does a machine that waits for its disk. The planner asks for it between hosts whose link is not stated, and where
a stated link or disk carries under 200 MB/s for each slot. `--compress true` forces it. **[Timings on separate machines](release-nights.md#the-decision-on-sorted-blocks) later removed the first of those rules.**

The first version sorted by the top bits of the hash. But Elias-Fano coding saves the same however the sorted bits are distributed, so any bits will do. Taking the first ones after the
classes serves partials and every other row without strings, and needs no preset.

| Bytes for each input row in the map's runs | `120d17b` | `8bf55a04` | Now | Now, sorted |
|---|---|---|---|---|
| The rollup, 96 million rows | 17.51 | 18.83 | 18.83 | 17.58 |
| Its partials | 1.51 | 1.74 | 1.60 | 1.46 |
| Sent in both exchanges, on 8 workers | 16.66 | 17.95 | 17.87 | 16.65 |
| The first 48 million rows of a table of 9 billion, whose time is too narrow to get a window | 17.67 | 19.11 | 19.11 | 17.79 |
| A depot and a shipment | 7.11 | 8.33 | 8.33 | 6.98 |
| A depot and a customer | 4.34 | 4.75 | 4.75 | 3.47 |
| Three DISTINCT columns | 14.72 | 17.38 | 17.38 | 13.40 |

## Rare rows

Run at the same time as its control, the workload with outliers cost 1.07 to 1.17 times as much before any change. So the 1.22 to 1.36, which was not alternated, probably included the
machine's drift. The run that took twice as long did not recur, and no task spilled because of the outliers. It remains unexplained.

- **One missed string sent a whole partition through the general search for duplicates.** So would one NULL in a 64-bit key. The rows in which such a sparse vector is not zero
  are now classified apart from the others.
- **Several scalar loops visited every row to find the few.** They now test 32 rows at a time. Arrow's own check of string offsets was one of them, and replacing it is the crate's only `unsafe`.

| Core-seconds against the same rows without outliers, 64 million rows | Each pair of runs | Median |
|---|---|---|
| `8bf55a04`, in splits of 2 million rows, as a large input has | 1.17, 1.09, 1.10, 1.09, 1.07 | 1.09 |
| Now | 1.02, 1.07, 1.02, 1.03, 1.15 | 1.03 |
| Now, in splits of 330,000 rows | 1.09, 1.10, 1.06 | 1.09 |

**The medians meet 1.1, and the worst pair does not.** What is left is spread thinly: blocks of one row with a layout to parse, and a NULL count that every group must then hold.

## Attempts at less processor time

| Attempt | Result | Verdict |
|---|---|---|
| Find hot values with a blocked Bloom filter, and classify rows with bitmaps | From 10% of the user time of three DISTINCT columns to 4.7% | Kept |
| Find duplicates in three passes without a branch or a cleared table: hash, store, compare | The count took 28.2 to 29.0 ns a row, against 29.8 to 30.5 | Dropped. It is under 1% of the job, and needed `unsafe` |
| Move rows to finer buckets in two loops, as the map's scatter does | 8.8 to 9.2 ns a row, against 7.2 to 7.3 | Dropped |

| Core-seconds against `120d17b`, blocks not sorted | Rows | Each pair of runs | Target | Verdict |
|---|---|---|---|---|
| The rollup | 96 million | 0.76, 0.81, 0.85 | 0.7 | **Missed.** `8bf55a04` beside them took 0.74, 0.83 and 0.80, so nothing was gained |
| One value in a fifth of the rows | 32 million | 0.85, 0.80, 0.83 | 0.85 | Met |
| Hot NULLs | 32 million | 0.85, 0.84, 0.77 | 0.85 | Met, barely |
| String tracking numbers | 32 million | 0.88, 0.84, 0.80 | 0.85 | **Missed** in one run |
| Three DISTINCT columns | 32 million | 0.91, 0.87, 0.86 | 0.85 | **Missed** |
| UUID ids | Eight of the wide files | 1.01, 0.95, 0.99 | 0.85 | **Missed.** Reading and packing strings outweigh the codec |

Input that is sorted by key was not measured. The rollup's profile is flat: no function of the codec or the count has over 5% of the job, and `malloc` has about 3%.
