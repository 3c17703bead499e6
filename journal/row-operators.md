# A join, a sort and a window in fixed memory

## The problem

The workers had a broadcast join that failed if its dimension did not fit, a sorter of encoded rows, and no window. DataFusion's operators
are not bounded: with a pool of 24 MiB its hash join fails, and its window took 3.4 GiB. A task has about 35 MiB.

## The choices

Only the chosen options were built. The others were reasoned about.

| Question | Choice | Rejected |
|---|---|---|
| How rows are held | Contiguous plain columns, with a dozen layouts and one kernel for numbers and one for strings | Arrow's row format, which encodes and decodes every value and pads strings. Lists of Arrow batches, whose slices keep memory that is hard to count |
| The join's index | An array if the key is a dense number. Otherwise slots of a hash and a row. The hash of one number is a bijection, so a lookup never reads the key | Slots of 8 bytes with a tag, which save a third of the index and cost a second cache miss |
| A build side that does not fit | Partition all of it, load half a memory of partitions back, and spill only the others' probe rows. A partition that stays most of its parent goes to a block nested loop | Evicting partitions one by one, which needs columns for each partition and saves only a part of one write |
| Sorting | Pack the bits in which the keys differ beside the row's number in one word, radix sort the words, and repeat for ties | Normalized keys of fixed width, which the tie-breaker would make as wide as the row |
| Merging runs | Cut all current blocks at the least of their last rows, and sort that again in the cache | A heap of single rows, with a dynamic comparison at each level |
| Frames | Cursors that only move forward, over a buffer that spills | A segment tree, which takes memory in proportion to the partition |
| `min` and `max` over a moving frame | Two stacks, with the front's suffixes listed for one block at a time | A monotonic deque, which holds the whole frame if the values rise |
| DISTINCT over a frame | Two sorts find each value's previous and next occurrence | A hash set, which is not bounded |
| A percentile over a frame | Counts for a band of values around it, and a sort of the frame if it leaves the band | A tree of all values, which is not bounded |
| Top K, and top N for each partition | One mechanism: prune the buffer, and drop later rows against a threshold for each partition | A heap for each partition, which cannot spill |

## Measurements

Processor nanoseconds for each of 4 million realistic scans, on one thread, from `cargo run --example operators`. DuckDB 2.0 had one thread, its own
tables and no limit on memory. Each figure is one run on a machine that was running 20 to 60 other processes, and repeats differed by up to a factor of two.

| Case | DuckDB | 1 GiB | 32 MiB, first version | Spans of 16,000 rows |
|---|---|---|---|---|
| Left join, nine columns | 146 | 105 | 236 | |
| Left join, one value | 75 | 31 | 73 | |
| Anti join that builds its left side | 85 | 30 | 79 | |
| Semi join on a string | 287 | 268 | 396 | |
| Sort, twelve columns | 559 | 671 | 901 | 185 |
| Sort, three columns | 383 | 133 | 249 | 66 |
| Top 100 | 37 | 14 | 18 | |
| Top 10 for each depot | 335 | 36 | 38 | |
| Latest row for each key, twelve columns | 303 | 457 | 747 | 252 |
| `lag` | 205 | 225 | 340 | 60 |
| Running sum and `rank` | 1,559 | 245 | 320 | 106 |
| Partition's sum and `percent_rank` | 274 | 260 | 302 | 122 |
| Moving `avg` and `max` | 534 | 313 | 420 | 165 |

With 32 MiB, the resident memory grew by at most 24 MiB.

A sort of 28-byte rows must copy them in, make about six passes over a word for each, and gather them. That is about 25 ns within the cache, against the 66
that it takes. Beyond the cache, each column of each row is a miss, and a quarter of the time went to the kernel's zeroing of new pages. So the size of a
span matters more than any kernel, and the planner now cuts a range into partitions of about 400 KB where blocks and requests stay large enough.

## Wrong guesses

- The last column promised that small partitions would halve a window's job. In whole jobs, run side by side, they saved 8% of the processor time of the `lag` step,
  and nothing on a join. The operator is only about a quarter of such a job. The rest is the scan, the exchange's encoding, and Parquet.
- A window's buffer first kept its rows in the heap. It stayed within its budget, but the heap need not give that memory back before the next sort takes pages. Old chunks are now blocks in pages.
- A NULL borrows the digits of some value, so that it does not widen their range. Beside one string of a megabyte, every NULL was then read 150,000 times. A buffer of one row was read to its end too.
  A window over 60 such strings took 101 s, and now 28 s, both on an overloaded machine.
- A Bloom filter in front of every hash table halved the time of hashed lookups in TPC-H. But those were only 1.4% of that benchmark's profile, so it was removed again.
- The planner took a hash table for 12 bytes a row, and it needs 23. A broadcast that should have been a shuffle then spilled in every executor: 3.9 s of processor time against 2.1.
- It also took a partition for 2.5 times its packed size, which left out the operator's reserves. On workers of 64 MiB, a window then spilled all of its rows a second time. The factor is now 4.
- The fuzzer's only different answer was an average. DuckDB's differed in the last bit from its own sum over its own count.

## What is left

- The lists of spilled blocks take 16 to 32 bytes for each block, outside the budget. That is a few MiB for each 10 GB that one small task spills.
- Ordered aggregations and partitioned exports still use the older sorter of encoded rows.
- Spills are written and read on the task's thread, which waits for the disk.
