# Version 0.2.0 on one machine

[The previous measurement](row-format.md#the-final-measurement) missed most of the targets that were set for the new row format. After the work on
[moving rows](moving-rows.md), [rare rows](row-bytes.md) and [the other workloads](other-workloads.md), everything was measured once more.
**Two of the six targets are met, and four are missed.** No run was repeated or left out.

The new build is `7149c409`, shortly before the release, and the old one is `120d17b`, which is version 0.1.0. They and DuckDB 2.0 took turns on 8 cores of an
otherwise idle AMD EPYC VM on a shared host, three times each, from a cold cache, with seed 7. Tidewater had 8 workers of 64 MiB unless a row says otherwise,
and DuckDB had no memory limit. Every answer was checked, and all were exact. Runs are listed in the order in which they were made.

```sh
cargo xtask bench --seed 7 --binary old=OLD --binary new=NEW --only rollup large-8 workloads wide \
    --without duckdb-equal spark clickhouse datafusion
cargo xtask bench --seed 7 --binary new=NEW --only outlier-pair --repeats 1   # three times, so that the two inputs alternate
```

## The targets

Each ratio is the new build's worst run over the median of what it is compared with.

| Measure | Result | Required | Stretch | Verdict |
|---|---|---|---|---|
| Core-seconds for the rollup, against 0.1.0 | 0.84 on 8 workers of 64 MiB, and 0.97 on one of 16 GiB | 0.7 | 0.55 | **Missed** on both |
| Seconds for the rollup by an independent script, against 0.1.0 | 0.92 | 0.8 | 0.6 | **Missed** |
| Core-seconds with an unusual value in one row of 1,000, against none | 0.99 | 1.1 | | Met |
| Bytes sent for each row of the rollup, in both exchanges | 17.9, against 16.8 for 0.1.0 | 18.5 | 16.8 | Met. The stretch was missed |
| Core-seconds for the 12 other workloads that spill, against 0.1.0 | 0.77 to 1.03 | 0.85, and none slower | 0.6 | **Missed** by 8, and one of them is slower. 3 meet it, and 1 is too close to call |
| Seconds for all 18 workloads, against DuckDB | 0.32 to 1.25 | 1 | 0.5 | **Missed** by 4. 13 meet it, 4 of them with the stretch, and 1 ties |

## Seconds

| Workload | DuckDB | `120d17b` | `7149c409` | Against DuckDB | Verdict |
|---|---|---|---|---|---|
| The rollup | 38.30, 35.30, 38.40 | 13.12, 15.31, 14.44 | 11.12, 13.00, 12.84 | 0.34 | Met |
| The rollup on one worker of 16 GiB | 38.30, 35.30, 38.40 | 9.76, 9.12, 10.14 | 8.31, 9.13, 9.14 | 0.24 | Met |
| The rollup with string tracking numbers | 13.43, 13.27, 12.27 | 4.67, 4.51, 4.70 | 4.13, 4.09, 4.28 | 0.32 | Met |
| The rollup with hot NULLs | 7.33, 7.54, 7.51 | 4.29, 4.33, 4.16 | 3.56, 3.74, 3.69 | 0.50 | Met |
| The rollup with a hub that appears late | 7.05, 6.94, 7.52 | 3.78, 3.90, 4.10 | 3.27, 3.76, 3.70 | 0.53 | Met |
| The rollup with one value in a fifth of the rows | 7.52, 7.62, 7.34 | 4.75, 4.21, 5.01 | 4.11, 4.16, 4.17 | 0.55 | Met |
| The rollup with few distinct values | 4.96, 5.82, 5.39 | 4.71, 5.01, 5.10 | 4.06, 3.81, 3.98 | 0.75 | Met |
| The rollup on input sorted by key | 5.48, 4.98, 5.09 | 4.11, 4.28, 4.30 | 3.73, 3.58, 4.19 | 0.82 | Met |
| Several DISTINCT columns | 5.88, 6.08, 6.16 | 4.10, 3.82, 3.66 | 3.79, 3.41, 3.56 | 0.62 | Met |
| Few groups, no DISTINCT | 1.32, 1.29, 1.32 | 1.13, 1.12, 1.17 | 1.00, 0.99, 1.02 | 0.77 | Met |
| Nearly unique groups | 5.46, 6.16, 6.16 | 5.73, 5.96, 5.87 | 5.95, 6.18, 6.12 | 1.003 | **Missed** |
| TPC-H Q1 | 1.07, 1.01, 1.15 | 1.26, 1.28, 1.22 | 1.21, 1.34, 1.34 | 1.25 | **Missed** |
| Wide: the rollup with UUID ids | 11.34, 11.19, 9.81 | 4.30, 4.53, 3.93 | 4.78, 4.20, 3.66 | 0.43 | Met |
| Wide: one row for each shipment | 4.63, 4.73, 4.93 | 2.75, 2.71, 2.97 | 2.91, 3.07, 3.02 | 0.65 | Met |
| Wide: a narrow time filter | 0.67, 0.71, 0.71 | 0.42, 0.43, 0.49 | 0.51, 0.50, 0.47 | 0.72 | Met |
| Wide: sums of doubles for millions of groups | 1.94, 1.87, 1.86 | 1.94, 1.59, 1.71 | 1.73, 1.39, 1.50 | 0.93 | Met |
| Wide: a thousand small Hive partitions | 0.52, 0.58, 0.57 | 0.60, 0.63, 0.61 | 0.54, 0.57, 0.55 | 1.00 | A tie |
| Wide: the top 1,000 of 10 million strings | 2.04, 1.98, 2.04 | 2.05, 1.94, 1.99 | 1.93, 2.20, 2.11 | 1.08 | **Missed** |
| Wide: a pivot of `sum(CASE ...)` | 0.40, 0.51, 0.44 | 0.49, 0.51, 0.49 | 0.49, 0.53, 0.53 | 1.20 | **Missed** |

The first two rows are one workload, and share DuckDB's runs. Times were recorded to a hundredth of a second, which cannot decide the small partitions.
Just reading and decoding the input took 3.81, 3.76 and 4.00 s for the rollup, and 1.30, 1.28 and 1.24 s for the few groups.

**Six workloads have a longer median time than with 0.1.0:** the time filter (0.50 s against 0.43), one row for each shipment (3.02 against 2.75),
the pivot (0.53 against 0.49), TPC-H Q1 (1.34 against 1.26), the top 1,000 strings (2.11 against 1.99) and the nearly unique groups (6.12 against 5.87).
In each of them the two builds' ranges overlap, and the median of the core-seconds is no higher. The cause was not looked for.

## Core-seconds and bytes

| Workload | Core-seconds, `120d17b` | `7149c409` | Ratio | Verdict | Bytes sent for each row, old and new |
|---|---|---|---|---|---|
| The rollup | 88.0, 100.0, 93.5 | 69.8, 78.6, 76.1 | 0.84 | **Missed** | 16.8, 17.9 |
| The rollup on one worker of 16 GiB | 64.4, 60.7, 67.9 | 56.9, 62.6, 62.3 | 0.97 | **Missed** | 0.0, 0.0 |
| The rollup with string tracking numbers | 27.4, 26.5, 27.2 | 22.7, 22.2, 23.1 | 0.85 | Too close to call | 17.4, 17.9 |
| The rollup with hot NULLs | 28.0, 28.3, 26.9 | 22.0, 23.2, 22.1 | 0.83 | Met | 12.8, 13.9 |
| The rollup with a hub that appears late | 21.6, 22.9, 24.0 | 16.8, 19.7, 18.9 | 0.86 | **Missed** | 16.5, 17.9 |
| The rollup with one value in a fifth of the rows | 31.8, 28.4, 33.9 | 26.1, 25.8, 26.2 | 0.82 | Met | 18.0, 18.9 |
| The rollup with few distinct values | 31.4, 33.6, 34.0 | 26.0, 23.9, 25.0 | 0.77 | Met | 14.5, 12.8 |
| The rollup on input sorted by key | 26.2, 27.5, 27.4 | 22.2, 21.5, 25.1 | 0.92 | **Missed** | 13.9, 15.7 |
| Several DISTINCT columns | 27.1, 24.9, 24.2 | 24.1, 21.5, 22.7 | 0.97 | **Missed** | 12.8, 14.5 |
| Few groups, no DISTINCT | 5.9, 6.1, 6.0 | 5.4, 5.3, 5.4 | 0.90 | Does not spill | 0.1, 0.1 |
| Nearly unique groups | 34.7, 36.2, 34.8 | 30.7, 32.3, 31.8 | 0.93 | **Missed** | 12.4, 12.4 |
| TPC-H Q1 | 8.2, 8.5, 8.0 | 7.4, 8.2, 8.3 | 1.00 | Does not spill | 0.0, 0.0 |
| Wide: the rollup with UUID ids | 26.8, 29.2, 24.4 | 27.5, 25.3, 21.9 | 1.03 | **Missed** | 25.3, 25.6 |
| Wide: one row for each shipment | 17.0, 16.4, 17.8 | 15.7, 16.7, 15.8 | 0.98 | **Missed** | 21.5, 21.0 |
| Wide: a narrow time filter | 1.9, 2.0, 2.3 | 2.0, 1.8, 1.9 | 1.04 | Does not spill | 0.1, 0.1 |
| Wide: sums of doubles for millions of groups | 10.8, 9.5, 9.7 | 8.8, 7.2, 7.8 | 0.90 | **Missed** | 15.8, 8.8 |
| Wide: a thousand small Hive partitions | 2.7, 2.8, 2.9 | 2.1, 2.3, 2.2 | 0.81 | Does not spill | 0.0, 0.0 |
| Wide: the top 1,000 of 10 million strings | 12.0, 11.7, 11.6 | 10.4, 10.5, 10.0 | 0.90 | **Missed** | 25.1, 25.1 |
| Wide: a pivot of `sum(CASE ...)` | 2.8, 2.9, 2.8 | 2.4, 2.6, 2.5 | 0.95 | Does not spill | 0.1, 0.1 |

The ratios were computed before the core-seconds were rounded, and only the rounded figures were kept. So the tracking numbers lie between 0.846 and 0.853,
and are not counted as meeting 0.85. The bytes are the most of three runs.

## Unusual rows

One row in 1,000 has an outlier, a NULL measure or a depot that occurs nowhere else. Both inputs have 384 million rows, and only the new build ran.

| Input | Seconds | Core-seconds | Bytes sent for each row |
|---|---|---|---|
| Without unusual rows | 13.10, 11.22, 12.69 | 73.9, 62.2, 72.3 | 17.9 |
| With them | 11.97, 12.25, 12.43 | 69.7, 69.0, 71.5 | 18.0 |

## By an independent script

This script shares no code with the engine. It generates its own 384 million rows, confines the workers to cgroups, times the rollup, and checks the answer.
The comparison with [the baseline](baseline.md) was made afterwards, on a fresh VM and with a new seed, 2256. It has no target in the table above.

| Compared with | Its seconds | `7149c409`, seconds | Worst over median | Median over median | Peak MiB of a worker, old and new |
|---|---|---|---|---|---|
| `120d17b`, version 0.1.0 | 14.28, 13.92, 14.90 | 12.39, 13.18, 13.00 | 0.92 | 0.91 | 45.6, 52.7 |
| `1f456c8`, the baseline | 24.32, 25.71, 23.44 | 13.50, 12.87, 11.09 | 0.56 | 0.53 | 51.4, 52.8 |

The baseline shuffled 8.92 GB, and the new build shuffled 6.86 GB.

## The limits of this measurement

- The new build's three runs of the rollup differ by 17%, which is more than several of the margins above.
- The VM's 32 cores waited for the host for 54 s in all during the four minutes that covered the few groups, the several DISTINCT columns, the nearly unique groups
  and TPC-H Q1, and for 50 s during the minute that included the baseline's first run. In each of the other parts they waited for under 10 s.
- Spark was not run. [Its figures](earlier-benchmarks.md#the-spark-plug-in) come from other machines.
- [The default size of `tidewater run`](default-size.md) and [separate machines](release-nights.md) were measured on other occasions.
