# Speed beside 0.4.0, on one machine

**The question.** Is the rollup, another shape, a small query or a small write over 5% slower than in 0.4.0?

**The answer.** The rollup is not: it takes 0.93 of 0.4.0's time when clean, and 1.02 with a worker lost. Both are within the noise. **The aim is missed for overwriting a plain folder and for `table put`,**
where fixes cost time. A few other cases may miss it, and one sitting could not settle them. No answer was wrong.

## Over 5% slower

| Case | Seconds, new over old | Processor time | Likely cause |
|---|---|---|---|
| A small `INSERT OVERWRITE DIRECTORY` | **10**: 282 ms in place of 28 | 1.36 | [The 250 ms for which the old files are kept](cost-of-writes.md#the-sleep-was-removed-and-put-back) |
| `table put` of 2 million rows; of 100,000 | **1.77; 1.26** | 1.32; 1.25 | The client now [checks a file's statistics against its rows](bugs/2660-a-loaded-table-believed-a-false-footer.md). The first ratio also has the shared disk's noise: 0.4.0 once took 0.61 s |
| Reading CSV | **1.13** | 1.15 | Not found. JSON took 1.00 |
| `audience` on workers of 1,800 MiB | **1.09** | 1.12 | Perhaps [the new choice of encoding](encoding-and-topology.md). It took 1.02 and 0.97 on the other sizes |
| `cube` on a worker of 16 GiB | **1.05** | 1.10 | Perhaps the same. It took 0.96 and 0.99 on the other sizes |
| `wide` on workers of 64 MiB | 1.03 | **1.07** | Its shuffle is now plain there |
| A small GROUP BY through Flight SQL; from the command line | **1.10**; 1.05 | 1.14; 1.04 | Not found. It is 3 to 4 ms a query |

Later, `table put` [lost one of its two passes](bugs/2660-a-loaded-table-believed-a-false-footer.md). The small query through Flight SQL was timed again, with 400 turns on a busy machine. Its median was 48 ms in 0.4.0, and 43 and 47 ms
in two new builds. The gateway took 4.4 ms of processor time and then 4.5, the planner 7.3 in both, and the workers 27.6 beside 23.8 and 28.4. So the 1.10 did not repeat.

These causes come from reading the changes. We took no profile, compared no plans, and timed no commit by itself.

In all, 22 of the 114 cases took over 1.05 times as long, and 21 took under 1/1.05, so a single ratio of this size says little. The other 15 of the 22 are probably noise, but were not timed again:

- **With at most 4% more processor time,** in seven runs: `realistic` on 64 MiB (1.11), `ledger` on 16 GiB (1.08), reading and saving a cluster's table (1.10, 1.09), and `running` (1.08).
- **By under 30 ms:** reading Delta and `table get` (both 1.07), and eight queries of TPC-H (1.06 to 1.18). All of TPC-H took 1.03, so a few milliseconds more for each query are possible.

Three DISTINCT columns by one key, the most doubtful change of encoding, took 0.98, 0.83 and 1.04 on the three sizes of worker. Its plan between machines is not timed here.

## A second look at CSV, `audience` and `cube`

**CSV had gained 3.5% more instructions, and has lost them again.** Callgrind counted a `table put` of 300,000 scans, whose client samples and scans the file. The figures are millions of instructions.

| Build | The scan | The sample | In all |
|---|---|---|---|
| 0.4.0 | 1,698 | 1,899 | 3,875 |
| Before this look | 1,777 | 1,955 | 4,009 |
| Now | 1,710 | 1,836 | 3,829 |

The compiler had stopped inlining Arrow's `append_value`, which with the checks for Spark's tables cost the scan 62. The rest came from counting quotes, and in the sample from a search for the hyphens of each field.
That search and the two for a timestamp's colons now look at bytes. A builder of our own, which was always inlined, saved the scan only 1% more, and was removed. The other 9% of the first ratio were not reproduced.

**`audience` and `cube` have the plans of 0.4.0,** so the guess about their encoding was wrong: EXPLAIN differs in one estimate of a topology that is not chosen. Their difference was not reproduced either, and nothing was changed for them.

| Processor seconds of the whole local cluster: least, median, most | 0.4.0 | Now | Median of the pairs' ratios |
|---|---|---|---|
| From CSV, on 2 workers of 1,800 MiB | 1.89, 2.04, 2.19 | 1.85, 2.02, 2.27 | 1.00 |
| `audience`, on the same | 3.31, 4.67, 6.21 | 3.20, 4.53, 5.89 | 0.94 |
| `cube`, on 1 worker of 16 GiB | 5.53, 8.01, 11.79 | 5.49, 8.10, 11.41 | 0.99 |

Each row has 15 alternating pairs on a machine with a load of about 180, so the two shapes could still hide a few percent. Their least times agree within 4%. These runs did not compare their answers.

## How it was measured

The old build is `e1ae0fae` (0.4.0), and the new one `2c64c1ce`. Later commits are not timed. Both came from `cargo build --release --bin tidewater`, on a fresh VM with 32 AMD EPYC cores, 128 GiB and ext4.
The host had other tenants, but the cores together waited for it only 7 s in 13 minutes. The builds took turns, with no warm-up.

**The rollup** had the machine to itself: 384 million rows with the new seed 517, a hub with 30% of the scans, and a cold disk. Its 8 workers of 64 MiB shared 8 cores, each in a cgroup of that size.
Each cluster ran a clean night, and then one in which a worker was frozen and its disk deleted at 60% of the clean time. All twelve answers equalled DuckDB 1.5.5's.

**The other cases** are the suites of `bench/regressions.py`, with its default data, and its threshold lowered to 5%. Each answer was compared with 0.4.0's. A case got four more runs if it looked slower by 5% and by 30 ms, or 0.1 s of processor time.
Four suites ran at once, on eight cores each but on one disk, so their processor times are the better guide. Small queries and small writes ran alone, on six workers of 256 MiB.

A run of a small query is 20 queries, and `put` is one command. The small writes are not in that script. A run of them is ten statements of 3,000 rows, on a new table of 3,000 rows.

**Not timed:** three small queries (`distinct` through Flight SQL, and `top` both ways), because their suite reached our limit of 150 s. It was then waiting for a child process, and we did not find out where its untimed 85 s went.
TPC-DS, Iceberg and the loss of the leader were left out.

## The rollup

Seconds are in the order of the runs. Both builds lost the same worker in each pair.

| Night | 0.4.0 | New | Medians, new over old |
|---|---|---|---|
| Clean | 13.13, 14.58, 14.61 | 13.51, 13.93, 12.21 | 0.93 |
| One worker lost | 17.18, 18.52, 17.23 | 17.50, 18.82, 16.64 | 1.02 |
| A worker's peak, in MiB | 46.2, 45.5, 46.4 | 46.0, 46.3, 46.1 | 1.00 |

## The other cases

These are geometric means of new over old. Without the overwrite, small writes take 1.01. Without `put`, small queries take 1.02.

| Suite | Cases | Seconds | Processor seconds |
|---|---|---|---|
| Rollups on 8 workers of 64 MiB | 15 | 1.00 | 1.01 |
| Rollups on 2 workers of 1,800 MiB | 15 | 0.97 | 1.00 |
| Rollups on 1 worker of 16 GiB | 15 | 0.97 | 1.00 |
| Small queries | 8 | 1.05 | 1.08 |
| Small writes | 6 | 1.48 | 1.06 |
| Series of changes | 2 | 1.01 | 1.01 |
| Ways in and out | 16 | 1.03 | 1.07 |
| The night's steps | 15 | 0.98 | 1.00 |
| TPC-H at scale 1 | 22 | 1.03 | 1.01 |

The figures below are medians, with the worst run in brackets. A ratio over 1.05 is bold.

### Rollups on 8 workers of 64 MiB

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| sample | 2.34 (2.67) | 2.36 (2.57) | 1.01 | 11.4 | 11.6 | 1.02 | 3 |
| few groups | 0.591 (0.595) | 0.576 (0.606) | 0.97 | 3.31 | 3.3 | 1.00 | 3 |
| several distinct | 2.51 (2.76) | 2.46 (2.67) | 0.98 | 14 | 13.4 | 0.96 | 3 |
| realistic | 0.659 (0.818) | 0.731 (0.831) | **1.11** | 2.4 | 2.45 | 1.02 | 7 |
| realistic, string ids | 0.827 (0.967) | 0.737 (0.831) | 0.89 | 2.52 | 2.63 | 1.04 | 3 |
| near-unique | 1.13 (1.26) | 1.18 (1.26) | 1.04 | 3.62 | 3.62 | 1.00 | 3 |
| plain | 1.12 (1.49) | 1.14 (1.58) | 1.02 | 3.6 | 3.65 | 1.01 | 7 |
| flat | 2.33 (2.63) | 2.42 (2.58) | 1.04 | 8.46 | 8.67 | 1.02 | 7 |
| together | 0.698 (0.77) | 0.706 (0.752) | 1.01 | 2.01 | 2.07 | 1.03 | 3 |
| wide | 2.81 (3.16) | 2.89 (3.55) | 1.03 | 12.9 | 13.8 | **1.07** | 7 |
| cube | 2.09 (2.41) | 2 (2.16) | 0.96 | 10.3 | 9.6 | 0.93 | 3 |
| strings | 1.43 (1.73) | 1.33 (1.56) | 0.93 | 5.54 | 5.49 | 0.99 | 3 |
| ids | 1.6 (1.67) | 1.68 (1.78) | 1.05 | 6.03 | 6.14 | 1.02 | 3 |
| ledger | 2.08 (2.13) | 2.1 (2.15) | 1.01 | 7.18 | 7.43 | 1.03 | 3 |
| audience | 1 (1.1) | 1.02 (1.1) | 1.02 | 4.07 | 3.95 | 0.97 | 3 |

### Rollups on 2 workers of 1,800 MiB

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| sample | 1.84 (1.89) | 1.91 (2.01) | 1.04 | 10 | 10.1 | 1.01 | 3 |
| few groups | 0.548 (0.595) | 0.542 (0.595) | 0.99 | 2.77 | 2.83 | 1.02 | 7 |
| several distinct | 2.15 (2.47) | 1.78 (2.17) | 0.83 | 11.9 | 11.2 | 0.94 | 3 |
| realistic | 0.667 (0.707) | 0.652 (0.899) | 0.98 | 2.25 | 2.27 | 1.01 | 3 |
| realistic, string ids | 0.663 (0.728) | 0.67 (0.751) | 1.01 | 2.45 | 2.51 | 1.02 | 7 |
| near-unique | 0.893 (0.977) | 0.806 (0.908) | 0.90 | 2.74 | 2.7 | 0.99 | 3 |
| plain | 0.815 (0.866) | 0.792 (0.814) | 0.97 | 3.07 | 3.17 | 1.03 | 3 |
| flat | 2 (2.04) | 1.94 (2.09) | 0.97 | 8.11 | 8.07 | 1.00 | 3 |
| together | 0.903 (1.07) | 0.722 (1.05) | 0.80 | 2.15 | 2.09 | 0.97 | 3 |
| wide | 2.26 (2.33) | 2.09 (2.32) | 0.92 | 12.1 | 11.2 | 0.93 | 3 |
| cube | 1.46 (1.53) | 1.44 (1.51) | 0.99 | 8.3 | 8.01 | 0.97 | 3 |
| strings | 1.1 (1.24) | 1.11 (1.2) | 1.01 | 4.99 | 5.09 | 1.02 | 3 |
| ids | 1.24 (1.43) | 1.3 (1.33) | 1.05 | 5.62 | 5.72 | 1.02 | 7 |
| ledger | 1.56 (1.63) | 1.62 (1.68) | 1.04 | 6.8 | 6.66 | 0.98 | 3 |
| audience | 0.999 (1.17) | 1.09 (1.12) | **1.09** | 4.41 | 4.94 | **1.12** | 7 |

### Rollups on 1 worker of 16 GiB

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| sample | 1.7 (1.78) | 1.69 (1.73) | 0.99 | 9.13 | 9.31 | 1.02 | 3 |
| few groups | 0.519 (0.607) | 0.521 (0.702) | 1.00 | 2.74 | 2.63 | 0.96 | 7 |
| several distinct | 1.66 (1.82) | 1.73 (1.89) | 1.04 | 10.1 | 10.3 | 1.02 | 7 |
| realistic | 0.613 (0.756) | 0.63 (0.768) | 1.03 | 2.24 | 2.23 | 1.00 | 7 |
| realistic, string ids | 0.721 (0.722) | 0.672 (0.75) | 0.93 | 2.66 | 2.58 | 0.97 | 3 |
| near-unique | 1.03 (1.13) | 0.882 (0.903) | 0.86 | 2.87 | 2.78 | 0.97 | 3 |
| plain | 0.923 (0.958) | 0.811 (0.99) | 0.88 | 3.01 | 2.99 | 0.99 | 3 |
| flat | 1.76 (1.84) | 1.78 (1.82) | 1.01 | 8.11 | 7.85 | 0.97 | 3 |
| together | 0.744 (0.81) | 0.741 (0.826) | 1.00 | 1.86 | 1.97 | **1.06** | 7 |
| wide | 2.12 (2.15) | 2.13 (2.13) | 1.00 | 10.9 | 11.1 | 1.02 | 3 |
| cube | 1.55 (1.84) | 1.63 (1.9) | **1.05** | 8.76 | 9.61 | **1.10** | 7 |
| strings | 1.17 (1.18) | 0.983 (1.03) | 0.84 | 4.68 | 4.21 | 0.90 | 3 |
| ids | 1.25 (1.31) | 1.18 (1.25) | 0.94 | 5.26 | 5.3 | 1.01 | 3 |
| ledger | 1.46 (1.71) | 1.58 (1.77) | **1.08** | 6.29 | 6.56 | 1.04 | 7 |
| audience | 0.981 (1.15) | 0.955 (1.08) | 0.97 | 4.66 | 4.61 | 0.99 | 7 |

### Small queries

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| put | 0.0296 (0.0308) | 0.0373 (0.0403) | **1.26** | 0.04 | 0.05 | **1.25** | 5 |
| constant | 0.299 (0.332) | 0.29 (0.303) | 0.97 | 0.28 | 0.31 | **1.11** | 5 |
| constant, Flight SQL | 0.0912 (0.0979) | 0.0952 (0.0994) | 1.04 | 0.07 | 0.08 | **1.14** | 5 |
| lookup | 0.762 (0.866) | 0.753 (0.807) | 0.99 | 0.68 | 0.66 | 0.97 | 5 |
| lookup, Flight SQL | 0.387 (0.431) | 0.391 (0.41) | 1.01 | 0.41 | 0.41 | 1.00 | 5 |
| group | 1.22 (1.27) | 1.28 (1.41) | 1.05 | 1.02 | 1.06 | 1.04 | 9 |
| group, Flight SQL | 0.707 (0.77) | 0.778 (0.84) | **1.10** | 0.69 | 0.79 | **1.14** | 9 |
| distinct | 1.13 (1.23) | 1.11 (1.24) | 0.98 | 1.07 | 1.05 | 0.98 | 5 |

### Small writes

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| INSERT, in the cluster | 0.309 (0.319) | 0.302 (0.32) | 0.98 | 0.33 | 0.34 | 1.03 | 5 |
| MERGE, in the cluster | 1.03 (1.07) | 1.04 (1.09) | 1.01 | 1.07 | 1.07 | 1.00 | 5 |
| INSERT, Delta | 0.511 (0.519) | 0.521 (0.554) | 1.02 | 0.63 | 0.66 | 1.05 | 5 |
| MERGE, Delta | 1.43 (1.51) | 1.46 (1.53) | 1.02 | 1.57 | 1.61 | 1.03 | 5 |
| export to Parquet | 0.268 (0.28) | 0.274 (0.278) | 1.02 | 0.27 | 0.26 | 0.96 | 5 |
| INSERT OVERWRITE DIRECTORY | 0.283 (0.291) | 2.82 (2.86) | **9.96** | 0.28 | 0.38 | **1.36** | 9 |

### Series of changes

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| in the cluster | 8.41 (8.64) | 8.3 (8.45) | 0.99 | 15.8 | 16 | 1.01 | 3 |
| Delta | 3.92 (4.19) | 4.09 (4.35) | 1.04 | 7.8 | 7.81 | 1.00 | 7 |

### Ways in and out

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| from Parquet | 0.296 (0.296) | 0.221 (0.427) | 0.75 | 0.25 | 0.31 | **1.24** | 3 |
| from CSV | 0.551 (0.688) | 0.622 (0.722) | **1.13** | 1.58 | 1.82 | **1.15** | 7 |
| from JSON | 0.878 (0.898) | 0.879 (0.905) | 1.00 | 3.68 | 3.55 | 0.96 | 3 |
| from Delta | 0.191 (0.405) | 0.204 (0.228) | **1.07** | 0.22 | 0.27 | **1.23** | 3 |
| from S3 | 0.722 (0.784) | 0.735 (0.751) | 1.02 | 0.34 | 0.39 | **1.15** | 3 |
| table put | 0.294 (0.612) | 0.519 (0.729) | **1.77** | 0.37 | 0.49 | **1.32** | 7 |
| from the cluster | 0.208 (0.249) | 0.229 (0.291) | **1.10** | 0.41 | 0.4 | 0.98 | 7 |
| table get | 0.13 (0.178) | 0.139 (0.144) | **1.07** | 0.07 | 0.09 | **1.29** | 3 |
| to the cluster | 0.258 (0.291) | 0.28 (0.302) | **1.09** | 0.61 | 0.6 | 0.98 | 7 |
| to Parquet | 0.252 (0.274) | 0.238 (0.249) | 0.94 | 0.57 | 0.52 | 0.91 | 3 |
| to Delta | 0.231 (0.232) | 0.236 (0.264) | 1.02 | 0.51 | 0.48 | 0.94 | 3 |
| to S3 | 1.24 (1.27) | 1.24 (1.25) | 1.00 | 0.62 | 0.63 | 1.02 | 3 |
| to partitions | 0.673 (0.729) | 0.654 (0.714) | 0.97 | 1.89 | 1.84 | 0.97 | 3 |
| to printed csv | 0.619 (0.634) | 0.592 (0.6) | 0.96 | 0.96 | 0.96 | 1.00 | 3 |
| to printed json | 0.846 (0.872) | 0.762 (0.919) | 0.90 | 1.08 | 1.11 | 1.03 | 3 |
| to Flight SQL | 0.633 (0.639) | 0.563 (0.652) | 0.89 | 1.32 | 1.4 | **1.06** | 3 |

### The night's steps

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| rollup | 0.509 (0.533) | 0.528 (0.535) | 1.04 | 1.49 | 1.53 | 1.03 | 3 |
| backfill | 1.04 (1.05) | 0.997 (1.11) | 0.96 | 3.27 | 3.24 | 0.99 | 3 |
| dedupe | 4.35 (4.37) | 3.93 (4.74) | 0.90 | 17.4 | 17.1 | 0.98 | 3 |
| join_enrich | 1.2 (1.33) | 1.2 (1.22) | 1.00 | 5.03 | 4.98 | 0.99 | 3 |
| join_agg | 0.666 (0.668) | 0.657 (0.702) | 0.99 | 2.42 | 2.49 | 1.03 | 3 |
| dwell | 0.894 (0.947) | 0.824 (0.888) | 0.92 | 3.37 | 3.45 | 1.02 | 3 |
| dwell_p95 | 2.42 (2.7) | 2.38 (2.42) | 0.98 | 8.62 | 8.6 | 1.00 | 3 |
| sessions | 1.19 (1.29) | 1.14 (1.18) | 0.96 | 4.59 | 4.76 | 1.04 | 3 |
| running | 0.984 (1.29) | 1.06 (1.13) | **1.08** | 3.75 | 3.74 | 1.00 | 7 |
| share | 0.886 (0.907) | 0.799 (0.978) | 0.90 | 3.8 | 3.34 | 0.88 | 3 |
| top10 | 0.291 (0.307) | 0.289 (0.493) | 0.99 | 0.86 | 0.84 | 0.98 | 3 |
| path | 1.32 (1.44) | 1.37 (1.54) | 1.04 | 5.16 | 5.28 | 1.02 | 7 |
| etl | 1.28 (1.4) | 1.2 (1.44) | 0.94 | 3.39 | 3.47 | 1.02 | 7 |
| sort | 3.95 (4.32) | 3.99 (4.68) | 1.01 | 13.8 | 14 | 1.01 | 7 |
| unscanned | 0.223 (0.226) | 0.222 (0.231) | 1.00 | 0.33 | 0.34 | 1.03 | 3 |

### TPC-H at scale 1

| Case | Seconds: 0.4.0 | New | Ratio | Processor seconds: 0.4.0 | New | Ratio | Runs |
|---|---|---|---|---|---|---|---|
| 1 | 0.193 (0.193) | 0.182 (0.193) | 0.94 | 0.43 | 0.45 | 1.05 | 3 |
| 2 | 0.15 (0.164) | 0.155 (0.185) | 1.03 | 0.34 | 0.34 | 1.00 | 3 |
| 3 | 0.216 (0.249) | 0.221 (0.223) | 1.02 | 0.61 | 0.64 | 1.05 | 3 |
| 4 | 0.21 (0.291) | 0.222 (0.227) | **1.06** | 0.51 | 0.55 | **1.08** | 3 |
| 5 | 0.296 (0.3) | 0.28 (0.306) | 0.95 | 0.83 | 0.74 | 0.89 | 3 |
| 6 | 0.132 (0.142) | 0.155 (0.174) | **1.17** | 0.31 | 0.32 | 1.03 | 3 |
| 7 | 0.241 (0.245) | 0.266 (0.294) | **1.10** | 0.71 | 0.71 | 1.00 | 3 |
| 8 | 0.301 (0.401) | 0.329 (0.342) | **1.09** | 0.74 | 0.77 | 1.04 | 3 |
| 9 | 0.31 (0.391) | 0.311 (0.357) | 1.00 | 1.05 | 0.99 | 0.94 | 3 |
| 10 | 0.383 (0.427) | 0.365 (0.37) | 0.95 | 0.77 | 0.74 | 0.96 | 3 |
| 11 | 0.122 (0.123) | 0.122 (0.15) | 1.00 | 0.31 | 0.29 | 0.94 | 3 |
| 12 | 0.202 (0.237) | 0.2 (0.202) | 0.99 | 0.59 | 0.58 | 0.98 | 3 |
| 13 | 0.156 (0.166) | 0.172 (0.175) | **1.10** | 0.4 | 0.41 | 1.02 | 3 |
| 14 | 0.165 (0.176) | 0.194 (0.213) | **1.18** | 0.39 | 0.44 | **1.13** | 3 |
| 15 | 0.161 (0.178) | 0.168 (0.169) | 1.04 | 0.34 | 0.37 | **1.09** | 3 |
| 16 | 0.14 (0.157) | 0.152 (0.164) | **1.09** | 0.24 | 0.28 | **1.17** | 3 |
| 17 | 0.21 (0.241) | 0.212 (0.216) | 1.01 | 0.63 | 0.61 | 0.97 | 3 |
| 18 | 0.316 (0.346) | 0.321 (0.359) | 1.02 | 0.91 | 0.96 | **1.05** | 3 |
| 19 | 0.173 (0.178) | 0.165 (0.183) | 0.95 | 0.55 | 0.45 | 0.82 | 3 |
| 20 | 0.254 (0.279) | 0.27 (0.282) | **1.06** | 0.72 | 0.76 | **1.06** | 7 |
| 21 | 0.453 (0.453) | 0.469 (0.479) | 1.04 | 1.39 | 1.41 | 1.01 | 3 |
| 22 | 0.185 (0.193) | 0.184 (0.184) | 0.99 | 0.36 | 0.34 | 0.94 | 3 |
