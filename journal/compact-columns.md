# The compact shuffle's second design: rows of words, blocks of columns

## The problem

The [first design](compact-shuffle.md) moved 14.3 bytes a row in place of 20.3, and took more processor time, so the planner chose it only where bytes were the limit.
This is its profile on 96 million regular scans, with sorted blocks, on two workers of 1,800 MiB and two Zen 5 cores each. No function had over 7%.

| Step | Share | Why |
|---|---|---|
| Scan | 16% | Snappy is half of it, and is already vectorized |
| Keys and ranks | 5% | Cache misses |
| Measures | 8% | Two passes over groups of 64 bytes |
| Copying into two forms, encoding, scattering | 10% | Each row has a length of its own |
| Sorting and writing blocks | 9% | A row's start depends on the row before it, so the sort walks a chain, and then shifts every row by some bits |
| Expanding, forwarding and decoding | 14% | The same chain, walked three more times |
| Counting | 11% | |
| Groups, the worker's copies, page faults, `malloc` | 27% | |

So a third of the job went into rows of variable length. They are short in a buffer, where that matters least.

## Options

| Option | For | Against |
|---|---|---|
| The prototype's one form, with side columns for rare keys | The reducer numbers rare keys as they arrive | The side columns must follow their rows through merges, splits, passes and spills, and the table of rare keys has no bound |
| A bare row, and a separate record for each rare key | No side columns | The value travels twice: 2.2 bytes a row more, by arithmetic |
| A special codec for bare rows only | Little code | A third of the rows would keep the slow path, and so would 128-bit values |
| **Both forms as whole words in buffers, and as bit-packed columns in runs** | One codec for any preset. Merges, splits and passes need no change | A buffered row takes 21 bytes in place of 15 |

## The design

1. **A buffered row is whole words:** its hash, and its fields at full width. The map computes those words for all rows of a batch with SIMD, and scatters only the chosen ones, so neither form is copied first.
2. **A block is sorted by one counting pass and packed by column.** Hashes are Elias-Fano coded, a repeated hash takes a bit, ranks have four width classes, and other fields have a frame for each block.
   A 128-bit value or a packed string is a hash and further words. Outliers and literal strings stay exceptions in rows of bits, and NULL and hot values are set aside as before.
3. **The reducer copies a sorted block to its partitions a run at a time,** if the runs are long. It then moves one word for each row into the order of values, with the positions of several sets.
4. **The map updates both registers of a group in one pass,** and the table of ranks has two slots for each hash.

`sorted.rs` was to go, and stays. It still serves partials and the plain shuffle on slow links, which have no hash to sort by or no rows of words. It saves 0.13 bytes a row of the rollup's partials.

## Measured

Against 0.3.1 on a machine that ran nothing else, three times each in turn, with equal checksums of the results. The compact route was chosen by a lowered threshold. Core-ns are the workers', with system time.

| Case | Bytes a row: 0.3.1, first design, this | Core-ns a row: 0.3.1 | The same build, plain | This | Seconds: 0.3.1, this |
|---|---|---|---|---|---|
| 96 million regular, two workers of 1,800 MiB and two cores | 20.2, 14.3, **13.7** | 140, 143, 155 | 146, 158, 160 | 164, 158, 152 | 3.4 to 3.8, 4.1 to 4.5 |
| The same, with six such clusters at once | | 198, 196, 201 | 200, 197, 199 | 213, 221, 215 | 5.1, 5.9 to 6.1 |
| The same rows, eight workers of 64 MiB | 20.5, not run, **15.7** | 197, 194, 205 | 200, 208, 210 | 213, 213, 227 | 2.8 to 3.0, 3.1 to 3.5 |
| 32 million realistic, one worker of 4 GiB and four cores (six runs) | 19.1, 11.2, **8.9** | 183 to 194 | 190, 211, 213 | 180 to 195 | 1.9 to 2.1, 2.0 to 2.1 |

**The target for realistic bytes (10) is met. Those for regular bytes (13.5) and for processor time (1, 0.85 and 0.75) are missed:** the medians are 1.10, 1.08 and 0.98 of 0.3.1's.
The work has moved to the map. On regular scans its tasks take 93 ns a row in place of 59, and the distinct stage's take 49 in place of 69.

So on one machine the planner still keeps the plain route for regular scans that fit in memory. It now chooses the compact one if a bare row is at most 0.6 of a full one, in place of 0.5.

### Each change

No quiet machine timed these apart. They are from profiles under a load of about 100, as shares of the time to decode Parquet, which counts as 10. The plain route is about 78 in all. They vary by a tenth.

| Step | Plain | First design | This | What did it |
|---|---|---|---|---|
| Encode and scatter | 8 | 11 | 5.5 | Rows of words, in place |
| Sort, pack and write | 3.8 | 10 | 7.5 | |
| Check and unpack | 1.3 | 5.3 | 4.5 | |
| Forward | 4.4 | 4.7 | 1.6 | 3.1 with rows of words, and the rest from copying runs. Runs are short at 100 TB, so that part will not scale |
| Decode | 5.4 | 4.4 | 3 | No chain of lengths |
| Measures | | 9.2 | 6.7 | One pass, with its prefetches among the updates |
| Count, with rare groups | 14.4 | 12.6 | 10.5 | One word for all sets, and the check of row counts from the lengths of runs |

| Change | Bytes a row |
|---|---|
| Blocks of columns, against sorted rows | Regular 13.60 to 13.52 at the map. Realistic 10.5 to 8.4, from repeated values |
| Splits of four million rows in place of two | 14.5 to 13.7, and about 4 ns |
| Two slots for a rank, so that fewer words lose theirs | Regular 13.85 to 13.7, realistic 9.2 to 8.9 with the longer splits |
| Buckets of 3,000, 12,000 and 32,000 rows | 13.7, 13.7 and 13.8, at 227, 215 and 213 core-ns with six clusters at once |

## The roofline

This is arithmetic. The scan takes about 28 ns. A row moves about 230 bytes through memory, counting two buffers and the copies of its run, which is 23 ns at 10 GB/s a core.
It misses the cache about twice at random, for 8 ns, and goes through 17 scalar loops that took 0.4 to 0.7 ns each when timed alone. That makes about 70 ns, against 155 measured.
No function but Snappy has over 4% of the profile, so no single change closes the gap.

## What failed, and wrong guesses

- **That the prototype's 96 ns against the engine's 118 would carry over.** Step by step this design costs about what the prototype did. But the engine's 118 included the worker's copies,
  its sockets and its page faults, which are about a seventh of the job, and the prototype had none.
- **Looking ranks up with vector gathers,** as the prototype does: 7.3 in the units above, against 3.3 with scalar loads and prefetches.
- **Visiting stamps without prefetches,** on the guess that independent updates overlap by themselves: 3.6 against 2.2.
- **Dropping equal neighbours in a scalar loop without branches:** 4.4, against 3.1 with SIMD comparisons and a table of bit positions.
- **Comparing with a plain plan that had the compact one's long splits.** That plan combined the measures at the map, which the real one would not, so realistic scans were refused at random.

## Not done

- Groups of 32 bytes, and a perfect hash for ranks. Each executor has 12 MB of both, and would have 5.
- Merging a sorted block's equal bare rows, which would spare the reducer up to two fifths of realistic rows.
- Kernels in intrinsics. All loops are portable source, compiled for AVX2 and for AVX-512. Only the second form was timed.
