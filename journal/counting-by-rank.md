# Counting rows by the ranks of their keys

**The problem.** The rollup's tasks took 162 ns of user time a row, half of it in the distinct stage. That stage turned each common key's
rank back into its word, hashed the word to find duplicates, and hashed it again to find its group. A trial that handled only the rollup,
with AVX-512 intrinsics, had saved 20 to 35 ns. It sent any partition with one outlier down the old path.

**How it was measured.** All figures are nanoseconds of user time a row, from sampled profiles of 48 million rows on workers of 64 MiB.
The machine was a Zen 5 VM at 2.9 GHz with every core busy, and two runs of one build differed by up to 15%. So variants ran at the same
time, and only figures in one row of a table can be compared. Every rollup's answer was checked against DuckDB's.

## What limits it

| This machine, under that load | |
|---|---|
| A dependent load within 1, 2 and 4 MiB | 15, 35 and 114 ns. The third-level cache kept a line for about a millisecond |
| An independent access within 8 to 64 MiB | 6 to 13 ns |
| Updating three cached groups with the rollup's skew, in a small program | 6.9 ns with 512-bit registers, and 4.9 with two of 256 bits |
| The same with 512 bits, loading all three before storing any | 4.3 ns |

So a table of even 256 KiB is gone from the cache by the next batch, and a loop runs as fast as it can overlap its misses.

## What was built

1. **A rank is the key itself,** from the map to the result. A permutation of all words puts the common ones first, so no flag is needed.
   The row format lost its dictionary field, and exceptions, pairs and partials have ranks too. The bytes did not change.
2. **A group is found by position:** by its rank, or by its hash in a direct-mapped cache. Duplicates are found first, so unlike
   [the earlier prototype](updating-groups.md) it needs no stamps, and an eviction cannot count a value twice. Evicted groups pass through a
   small combiner, which catches two keys that keep evicting each other.
3. **Rows are transposed once for all sets,** and no sum is checked for overflow. A vector with words of over 32 bits gets two lanes.

It replaces the old path for every query. An outlier is an ordinary row once it is unpacked. The loops are safe Rust, compiled for AVX2
and for AVX-512, and one test runs both against a naive reference.

| The distinct stage | Before | After |
|---|---|---|
| Ranks as positions, one 512-bit update for each set, other keys in the combiner | 86.0 | 75.7 |
| Registers of 256 bits and all loads first, against the old stage | 101.7 | 84.9 |
| The same on one worker of 16 GiB, with two blocks walked at once | 63.7 | 60.8 |
| A cache for other keys, checked for every row. Dropped | 71.3 | 66.5, with 12% more bytes of partials |
| **The cache, checked only for the first row of each key and value** | 69.2 | 60.1, with the same bytes |
| **All, against the old stage** | 80.7 | 60.1, with 3% more bytes of partials |

## The realistic scans

They took twice as long a row as the regular ones, for reasons that the regular ones cannot show. Each line is the time of the functions
that the change touched.

| Cause | Change | Before | After |
|---|---|---|---|
| Bursts hid 213 of 2,001 depots from the sample, so their rows were exceptions with strings | Add the strings of the sampled files' own dictionaries | About 20, and 17.67 bytes a row | 0, and 16.93 bytes |
| A tenth of the ids are NULL or hot, and each batch copied the other rows one by one | Fill the holes from the end, and collect those rows across batches | 12.2 | About 6 |
| The test for a hot value was scalar | SIMD | 6.4 | 2.7 |
| Parquet dictionaries of up to 1 MiB miss the cache | Prefetch 128 keys ahead | 21.3 | 12.8 |
| The tables of ranks do too | The same | 16.5 | 9.5 |
| Templates read a batch's strings once for each segment | 128 strings at a time, with AVX-512 | 13.4 | 7.0 |

The whole job went from 383 to 268 ns.

## What did not help

| Tried | Outcome |
|---|---|
| Prefetching the groups inside the 512-bit update | 13.5 ns, against about 16 |
| Partitions of 2,048 or 1,024 rows, not 4,096 | The same or up to 20% slower. Duplicates gained 1 ns, and each partition's fixed costs took more |
| Scan batches of 1,024 or 12,000 rows, not 4,096 | The map took 86 and 79, against 72 |
| Prefetching a whole small table in order | 13.5 ns for ranks, against 9.5 for only the wanted lines |
| Prefetching the next partition while counting | No change |
| Listing the losers of a slot without a branch | 9.0 ns, against 8.0 |
| A combiner of 0.5 MB, which stays in the cache | About 6 ns less, and 29% more bytes of partials |
| A cache of heap blocks in front of the C allocator. Committed and removed | 18.7 to about 16 ns, or 1 to 2% of the job |
| Width classes that wrap around a pivot, for refunds, and windows that widen for late rows. Committed and removed | 16.94 to 16.87 bytes, and no time beyond the noise |

**Wrong guesses.** I expected ranks alone to save 25 ns, and they saved 10. I blamed the slow update on loads that wait for earlier stores'
addresses, and a small program showed that they do not. Two tables of 64 KiB for ranks were no faster than one of 256 KiB until they
prefetched. Walking two blocks at once gained 1 ns and not 3, because the walk waits for memory more than for lengths.

**Not built.** Adding common keys' measures at the map needs a second kind of row. An earlier prototype saved 1.9 bytes for 10 ns, and a byte
is worth about 6 ns where the disk is the limit, so I expect under 5%. Sending NULL ids as rows that count nothing might save 6% on the
realistic scans: they and the hot id are a tenth of the rows, and still take about 50 ns of the 268.

## The distance that is left

These runs alternated on 8 cores of the busy machine. They count every thread of the workers, and the new build also has the other work of 0.3.0.

| | 0.2.1, user ns a row | Now | 0.2.1, seconds | Now |
|---|---|---|---|---|
| 384 million rows from disk, 8 workers of 64 MiB | 148, 192, 198 | 130, 161, 153 | 17.0, 21.7, 21.6 | 16.5, 19.4, 17.1 |
| 144 million rows in memory, one worker of 16 GiB | 168, 175, 150 | 129, 136, 157 | 8.9, 9.4, 4.6 | 6.3, 6.8, 4.4 |
| 48 million realistic rows, 8 workers of 64 MiB. These two answers were not checked. DuckDB took 5.7 s | 375, 350 | 263, 227 | 3.7, 3.4 | 2.9, 2.5 |

A row takes the same 18.75 bytes. Partials take 4% more on small workers, and 7% more on the large one, whose combiner used to hold every group.

The aim of 100 ns was **missed**. Of the map's 60 ns, Snappy takes 12, copies 6, ranks 6, the scatter 6 and packing 6. Of the distinct stage's 60, the
second scatter takes 9, walking and unpacking 12, duplicates 10 and updates 11. The lean prototype's 95 ns is the nearest thing to a limit, and no one
loop is more than about 5 ns above what it could be.
