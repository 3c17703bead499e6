# The workloads without DISTINCT

**The problem.** In [the last measurement](row-format.md#the-final-measurement), five workloads were slower than DuckDB, two were slower than
version 0.1.0, and none had been profiled.

**The method.** Eight workers of 64 MiB ran on 8 reserved cores of a busy Xeon, with the input and the spills in memory unless stated. Two runs of
one binary differed by up to a fifth. Every build's answers were checked against DuckDB's.

## The fixed cost of a query

A job on 10,000 rows takes 45 ms from the command's start to the saved table, against DuckDB's 15. With a full sample, the first row of the pivot was read after 120 ms.

| Step | Milliseconds |
|---|---|
| Starting the client and the planner, listing, reading footers, and planning the SQL | 20 |
| Reading the sample | 25 |
| Analysing the sample, on one core | 35 |
| Starting eight executors | 40 to 45 |

**The wrong guess** was DataFusion's unoptimised planner, which did not show in the profile. The surprise was the last row. Each executor
[cuts the program into 2,600 mappings](large-folios.md), every cut takes a kernel lock that all processes of one file share, and the waiters spin.

| Tried | Outcome |
|---|---|
| **Executors take turns, with a file lock and a timeout** | Kept. Each takes 7 ms alone, so the mean start is about 10 ms sooner. It saves 0.1 to 0.3 core-seconds a job, but the gain in elapsed time is within the noise |
| Measure the records' size on a fifth of the sample | Removed. It saved about 4 ms |
| Grow the planner's heaps by 2 MiB at a time, in place of 1,300 calls of `mprotect` | Tried through glibc's tunables. It saved 1 to 18 ms, and was not built |
| One heap for the planner | The same way. It saved 7 to 17 ms, but cost 21 with a thousand files |
| Mappings of 128 KiB | Only reasoned about. It would halve the cuts, but map more code if the file is cached in folios of 64 KiB |
| Start executors before there is a task | Only reasoned about. It would hide all of that step, but every idle slot would hold a process |

## Each workload

| Workload | Tried | Outcome |
|---|---|---|
| TPC-H Q1 | **Bound a batch's decimals in one pass, and compute in 64 bits** | Kept. The checked 128-bit kernel, which rounds as Spark does, was the regression. It fell from 13% of the profile to under 2%. With the next row, core-seconds fell by about a fifth |
| | Widen narrow decimals without Arrow's cast, and split sums into limbs in one pass | Kept with it. The split fell from 2.0% to 1.4%, and the widening hardly changed |
| Sums of doubles | **Predict each residual from its scaled integer** | Kept. The spills fell from 862 to 479 MiB, and core-seconds by 6 to 18%. With spills on a disk, the job took 1.50 to 1.69 s against 1.76 to 1.93 |
| Nearly unique groups | **Write 16-byte decimals directly in Snappy's format** | Kept. Core-seconds fell by 15 to 20%, and the files are 2% larger |
| | The same, copying only from the previous value | Replaced. The files were 10% larger, which three replicas would pay for on a slow disk |
| The top 1,000 strings | **Drop groups by their first sort key before decoding their keys** | Kept. Decoding and encoding the losers was about 6% of the profile. The medians of two sets of runs fell by 12% and 4% |
| | Compare short keys inline | Removed. The time in `memcmp` was cache misses, which moved to the probe |
| | Smaller buckets and tables, with `--task-memory 20MiB` | No gain: 10.6 to 11.6 core-seconds against 9.6 to 12.3 |
| One row for each shipment | Shift hexadecimal digits in place of multiplying | Removed. Packing stayed at 4.6%, half of which is loading the text |
| The pivot | Scale the doubles in one pass, and compile that and the blend for AVX-512 | Removed. The compiler left the loop scalar, which cost 45% more. In a program of its own it was vectorized, and took 0.69 ns a value against 0.66 |
| | Turn off glibc's fast bins, or enlarge its thread cache | No gain, although allocation is 6% of the profile |

**The residual.** [A double is summed](sums-of-doubles.md) as a scaled integer and a residual. For a single amount, the residual is that of the double nearest to the
integer divided by 10,000. A run now holds the difference from that, which is zero unless rows have been combined. The risk was a reader that forgets to add the
prediction back, and so is wrong in the last digit. Such a batch therefore has one more vector, the combiner restores it, and the table asserts its width.
Rows that travel by a DISTINCT value do not use this yet.

**On a disk, bytes decide.** The maps of the sums of doubles and of the top 1,000 both wrote about 1.3 GB/s, and left over a third of the cores idle.

## Results on that machine

Three runs of each, in turn. The last two columns are the worst run over the other side's median. "After" still had the smaller sample of sizes.

| Seconds (median core-seconds) | DuckDB | `120d17b` | Before | After | Time against DuckDB | Core-seconds against `120d17b` |
|---|---|---|---|---|---|---|
| TPC-H Q1 | 1.09 to 1.16 (7.7) | 1.10 to 1.26 (8.0) | 1.25 to 1.47 (9.5) | 1.09 to 1.20 (7.6) | **1.08** | 0.97 |
| The pivot | 0.33 to 0.39 (2.6) | 0.55 to 0.56 (3.3) | 0.53 to 0.54 (2.8) | 0.48 to 0.53 (2.7) | **1.39** | 0.89 |
| A thousand partitions | 0.41 to 0.43 (2.2) | 0.34 to 0.38 (2.0) | 0.31 to 0.32 (1.6) | 0.32 to 0.34 (1.5) | 0.83 | 0.75 |
| Sums of doubles | 2.14 to 2.26 (13.7) | 1.77 to 1.96 (11.5) | 1.40 to 1.79 (9.4) | 1.34 to 1.57 (8.5) | 0.70 | 0.82 |
| The top 1,000 strings | 2.28 to 2.60 (16.6) | 2.00 to 2.52 (14.9) | 1.88 to 2.11 (13.2) | 1.89 to 1.98 (12.7) | 0.77 | **0.86** |
| One row for each shipment | 5.26 to 5.90 (38.8) | 2.52 to 3.08 (18.7) | 2.21 to 2.87 (15.9) | 2.03 to 2.49 (16.9) | 0.47 | **0.92** |
| Nearly unique groups | 4.41 to 4.73 (35.5) | 3.84 to 4.61 (33.1) | 3.92 to 4.55 (32.1) | 3.21 to 3.98 (25.7) | 0.84 | 0.83 |

The targets are 1, and 0.85 for the four that spill, so the figures in bold **miss**. Q1 and the pivot use as much processor time as DuckDB, and lose by the fixed cost.
Memory in place of a disk favours the workloads that spill, so [the benchmark](../docs/reference/benchmarks.md) decides.
