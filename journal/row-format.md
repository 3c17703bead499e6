# Encoding each row once

**The problem.** A row of the rollup cost 230 ns of a core, and about a third of that went on changing its form: pack, scatter,
compress, expand, pack, scatter, unpack. Tuning had given 0.97. An experiment for the rollup alone had shortened each row with
`PEXT` as it was scattered, and restored it with `PDEP`. It was much faster, but one row outside its frames sent a whole batch
down a slow path, and it needed instructions that ARM lacks and older AMD processors run slowly.

## The design

A row gets its final bytes in the map's buffer. Width classes and ranks, which used to be a second encoding of each block, are part of the row.

| Question | Choice | Why |
|---|---|---|
| How are fields of varying width joined? | A field at a time, over 256 rows, with a shift count for each row | AVX2 and NEON both have such shifts, and the compiler finds them. So there is one path, no `unsafe`, and a limit of eight classed fields in place of four |
| How does a row reach a finer bucket? | The plan fixes a *preset* layout. Only the row's first word is rewritten, and the rest is shifted | A merge then decodes nothing, and a reducer's buffer, a second spill and a merged run are about as compact as the wire |
| How does time take 19 bits and not 27? | Each writer has its own *window* on a drifting lane, in that first word | A merge widens the window as it meets other writers' |
| What about a row that does not fit? | It goes to blocks of its own, in a layout that its writer fits and widens | That codec is needed anyway, for partials and strings. No escape code is needed, and the other rows do not notice |
| How are the bucket's bits left out? | The routing hash is a keyed permutation of the value, as wide as the value, and is stored in its place | It works for ids of 24 to 64 bits. The map also sorts into about 2,048 sub-buckets, whatever the exchange needs |

A preset is fitted to the bulk of the sample. A frame is tried with up to a 64th of the rows left out, and each of those is costed at 600 bits.

## What was tried

The machine was shared, with a load of 50 to 200 on 32 cores, and had no instruction counters. These figures are from a benchmark of the codec
alone, on rows like the rollup's with 2,048 buckets. Each is the best of 60 rounds, in nanoseconds a row. Runs differed by up to a third.

| Step | Encode | Move to a finer bucket | Decode |
|---|---|---|---|
| First version. A move loads the rows' words into columns, changes them there, and scatters them as the map does | 21 to 32 | 17 to 28 | 14 to 20 |
| The move in one loop, with the head in one word | | 8 | |
| The scatter in two loops; one load to find a rank; fewer passes for each field | 20 | 8 | 12 |
| The same, with a second copy of each loop for AVX-512 | 17 to 19 | 8 | 11 |

- **The first version gained nothing.** In the engine its functions took about 80 ns a row, and so did the old format's. The estimate
  beforehand had been 38. The move had looked cheap because it reused the other two steps' loops.
- **AVX-512 was removed.** It saved about 3 ns, or under 2% of the job, and would have been the crate's only `unsafe`.
- **A wrong guess.** The single-loop scatter took 30 cycles for 22 instructions, which looked like a host that forbids loads to pass stores.
  A test showed that it does not. Splitting the loop helped all the same. The likely cause is that cursors sometimes do alias, so the processor stops guessing that they do not.
- **The compiler needed watching.** The loop for ranked fields stayed scalar, at 10 ns, until it wrote three arrays in place of four.
- **Only 64-bit ids were hashed at first.** A query with three DISTINCT columns then wrote 1,942 MB against 1,406 before. The narrower permutation and
  sub-buckets brought that to 1,702.
- **One missed string was contagious.** It gave every later partial of its writer a string field, and made the group table hash every key. Both now
  part such rows from the rest.
- **Classes were counted from zero, and had to save two bits.** Counting from the least word, which is often the commonest, and asking for one bit
  took the rollup's runs from 19.2 to 18.8 bytes a row.
- **A fitted layout could only widen.** One query's partials then took 142 MB against 32 before, probably because a table's first groups were unlike its last.
  A writer now compares its layout with a fresh one from time to time, which brought that to 66 MB.
- **The preset's sample had a fixed stride,** which would see a false step in a column with a short period. That was found by reading, and it now picks rows at random.

These were only reasoned about:

| Option | Estimate |
|---|---|
| `PEXT` and `PDEP`, with a portable path beside them | About the same work as the vector shifts, in twice the code |
| Decode and encode again at each hop, with no preset | 10 ns more at each hop |
| Sort each block by its hash, as the old format did | 6.5 bits fewer for about 11 ns. That is even where a byte costs 13 ns, and a gain where the disk is the limit |
| Rows that do not end on a byte | 3.5 bits fewer, but every copy of a block would shift it |

## First results

On 96 million rows in memory, or 48 million of the wide ones, with 8 workers of 64 MiB. Each pair ran at the same time on the loaded machine, and every
answer matched that of `120d17b` by its row count and a sum of row hashes. The ratios are of user and system time, and are for **all** of that day's
changes together, including the faster Snappy decoder, kept pages and the new group table.

| Measure | Target | Measured |
|---|---|---|
| The rollup, against `120d17b` | 0.7 | **Missed.** 0.80, 0.84 and 0.86 at a load of over 200. An earlier version gave 0.76 to 0.80 at 150 to 185 |
| This format alone, against the commit before it | | 0.88 and 0.91, for that earlier version |
| The rollup on one worker of 16 GiB | 0.7 | **Missed.** 0.88 to 0.93, with 32 slots. A fifth of it was the kernel clearing fresh pages |
| With a reduce-side merge | | 0.78, once. Its merged runs take 19.6 bytes a row, against 25.3 |
| Outliers, NULL measures and missed strings together, in one row of 1,000 | 1.1 | **Missed.** 1.12 to 1.17. The map's runs grow by 0.4%, where the old format's grew by 94% |
| Bytes sent in both exchanges | 18.5, and 16.8 as an aim | 18.0, against 16.6 before |
| Other spilling workloads, once each | 0.85 | Three DISTINCT columns 0.80, near-unique keys 0.88, sums of doubles 0.89, top strings 0.93, one row per shipment 0.94, UUIDs 0.96 |

**The format costs bytes.** Without the sort and with padding, a record is about 10 bits longer than a compressed one was. That is 8% of the rollup's,
but much more of a narrow one: a query with rows of 3 to 5 bytes wrote 1,203 MB against 846. Pairs have also lost their ranks. Where the disk is the
limit and the cores are idle, sorting each block would pay. It was [built later](row-bytes.md).

The code did not shrink: it grew by about 1,000 lines, for presets, windows and moving rows undecoded.

## The final measurement

These figures are **superseded** by [those for version 0.2.0](release-benchmark.md).

This is `01c4f4bd`, after [a second pass](row-cost.md), against `120d17b`. The builds took turns on 8 cores of an otherwise idle AMD EPYC VM
(Zen 3, so without AVX-512), three times each, from a cold cache, with new seeds. Every answer was checked against DuckDB's. The rollup has
384 million rows. "Worst" is the new build's worst run over the old build's median, and decides the verdict. The VM's speed drifted by a
fifth within minutes, so the ratios of neighbouring runs are given too.

| Measure | `120d17b` | `01c4f4bd` | Neighbouring runs | Worst | Required | Verdict |
|---|---|---|---|---|---|---|
| Core-seconds, 8 workers of 64 MiB | 97.0, 94.8, 79.8 | 74.6, 70.6, 61.4 | 0.77, 0.74, 0.77 | 0.79 | 0.7 | **Missed** |
| Core-seconds, one worker of 16 GiB | 72.3, 65.9, 57.9 | 68.5, 56.4, 52.6 | 0.95, 0.86, 0.91 | 1.04 | 0.7 | **Missed** |
| Seconds by an independent script, cold and in cgroups | 14.17, 13.73, 14.02 | 11.78, 12.74, 12.18 | 0.83, 0.93, 0.87 | 0.91 | 0.8 | **Missed** |
| Core-seconds with outliers, against 71.2, 65.2 and 69.2 without | | 93.9, 81.3, 84.1 | Not alternated | 1.36, and 1.22 by medians | 1.1 | **Missed** |
| Bytes sent for each row in both exchanges | 16.79 | 18.02 | | 18.02 | 18.5 | Met. The stretch of 16.8 was missed |
| Core-seconds of the other spilling workloads | | | | 0.72 to 1.00 | 0.85, and none slower | **Missed** by 11 of 12. None is slower |
| Time against DuckDB | | | | 0.35 to 1.26 | 1 | **Missed** by 5 of 17, listed below |
| Core-seconds with a reduce-side merge, two runs | 122.1, 104.4 | 96.7, 85.3 | 0.79, 0.82 | | | |

The first run with outliers took 26.6 s, against 12.8 and 13.1 s for the others, and that was not explained. The workload of small Hive partitions
was not measured, because Spark had not finished writing its input in the time allowed.

| Workload | Core-seconds, `120d17b` | `01c4f4bd` | Worst | Bytes sent for each row, before and after |
|---|---|---|---|---|
| A DISTINCT column with few values | 32.9, 31.1, 35.2 | 21.8, 22.6, 23.6 | 0.72 | 14.46, 14.45 |
| String tracking numbers | 28.8, 27.3, 30.0 | 25.2, 23.6, 24.1 | 0.88 | 17.39, 18.75 |
| A hub that appears late | 22.7, 21.9, 23.8 | 17.8, 18.0, 20.0 | 0.88 | 16.54, 17.99 |
| One value in a fifth of the rows | 33.6, 31.4, 33.3 | 29.6, 27.6, 27.1 | 0.89 | 18.01, 19.23 |
| Input sorted by key | 27.9, 29.9, 25.2 | 24.8, 24.2, 22.4 | 0.89 | 13.86, 15.66 |
| Several DISTINCT columns | 29.8, 27.9, 25.4 | 25.2, 24.6, 24.6 | 0.90 | 12.82, 14.48 |
| The top 1,000 strings | 11.8, 13.8, 12.9 | 10.1, 11.8, 11.6 | 0.91 | 25.01, 25.01 |
| Nearly unique groups | 33.9, 29.9, 36.0 | 30.5, 31.2, 28.6 | 0.92 | 12.38, 12.39 |
| Hot NULLs | 27.1, 29.6, 29.5 | 24.8, 25.3, 27.5 | 0.93 | 12.81, 14.08 |
| One row for each shipment | 16.6, 17.6, 16.1 | 15.3, 15.9, 15.6 | 0.96 | 21.50, 21.00 |
| The rollup with UUID ids | 22.0, 22.2, 23.3 | 18.8, 22.0, 19.7 | 0.99 | 25.30, 25.74 |
| Sums of doubles | 9.1, 8.5, 8.3 | 8.5, 8.3, 7.5 | 1.00 | 15.83, 15.80 |
| Few groups, which does not spill | 6.2, 6.0, 6.2 | 5.0, 5.8, 5.2 | 0.94 | |
| The time filter, which does not spill | 1.6, 1.7, 1.7 | 1.3, 1.6, 1.5 | 0.94 | |
| The pivot, which does not spill | 2.5, 2.5, 2.5 | 2.3, 2.2, 2.2 | 0.92 | |
| TPC-H Q1, which does not spill | 7.3, 7.1, 6.9 | 8.0, 7.4, 7.6 | **1.13** | |

Two workloads took longer than with `120d17b` in every run, and neither has been profiled. TPC-H Q1 took 1.14 to 1.23 s against 1.04 to 1.10 s,
and the sums of doubles took 1.60 to 1.73 s against 1.48 to 1.52 s.

These were the times against DuckDB 2.0, which had no memory limit. The ratio is Tidewater's worst time over DuckDB's median.

| Workload | Million rows | Tidewater, seconds | DuckDB, seconds | Ratio | DuckDB's memory |
|---|---|---|---|---|---|
| **The rollup** | 384 | 10.64 to 12.19 | 34.30 | 0.36 | 17.8 GiB |
| The rollup on one worker of 16 GiB | 384 | 7.67 to 9.83 | 34.30 | 0.29 | 17.8 GiB |
| The rollup with string tracking numbers | 96 | 4.13 to 4.41 | 12.69 | 0.35 | 8.8 GiB |
| The rollup with a hub that appears late | 96 | 3.35 to 3.65 | 7.38 | 0.49 | 5.2 GiB |
| The rollup with one value in a fifth of the rows | 96 | 4.19 to 4.54 | 7.78 | 0.58 | 5.0 GiB |
| The rollup with hot NULLs | 96 | 3.93 to 4.33 | 7.35 | 0.59 | 4.1 GiB |
| The rollup with few distinct values | 96 | 3.46 to 3.70 | 5.38 | 0.69 | 4.0 GiB |
| The rollup on input sorted by key | 96 | 3.66 to 4.10 | 5.68 | 0.72 | 4.0 GiB |
| Several DISTINCT columns | 96 | 3.78 to 3.89 | 7.02 | 0.55 | 11.0 GiB |
| Few groups, no DISTINCT | 96 | 0.92 to 0.99 | 1.04 | 0.95 | 0.5 GiB |
| Nearly unique groups | 96 | 5.04 to 5.72 | 5.66 | **1.01** | 8.4 GiB |
| TPC-H Q1 | 96 | 1.14 to 1.23 | 0.98 | **1.26** | 1.0 GiB |
| Wide: the rollup with UUID ids | 50 | 3.20 to 3.58 | 8.77 | 0.41 | 7.4 GiB |
| Wide: one row for each shipment | 50 | 2.71 to 2.84 | 4.32 | 0.66 | 11.7 GiB |
| Wide: a narrow time filter | 50 | 0.35 to 0.41 | 0.53 | 0.77 | 1.0 GiB |
| Wide: sums of doubles for millions of groups | 50 | 1.60 to 1.73 | 1.63 | **1.06** | 5.2 GiB |
| Wide: a pivot of `sum(CASE ...)` | 50 | 0.43 to 0.44 | 0.40 | **1.10** | 0.3 GiB |
| Wide: the top 1,000 of 10 million strings | 50 | 1.97 to 2.37 | 2.05 | **1.16** | 4.2 GiB |
