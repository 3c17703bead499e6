# Version 0.4.0 on one machine

**The questions.** Is anything over 10% slower than in 0.3.1? And what are today's figures beside other engines?

## Misses

- **Three DISTINCT columns in one query took 1.31 to 1.40 times as long as in 0.3.1.** [That is fixed](#the-one-real-regression), but on workers of 1,800 MiB it still takes 1.15, with 1.05 of the processor time.
- **The rollup on 8 small workers has not clearly gained,** clean or with a loss. One loss took 25 s, and so did 0.3.1's with the same victim. The cause was not examined.
- **The spill store misses its targets** for no disks, for turnover and for a mass loss.
- TPC-H and TPC-DS still take about twice DuckDB's time.

No answer that we checked was wrong, and no worker whose memory was sampled passed its cap.

## How it was measured

Each of three sittings had a fresh VM of 32 AMD EPYC cores and 128 GiB, with ext4, and built both commits with `cargo build --release`. The old one was `b08e8957` (0.3.1).
The host had other tenants, but the cores together waited for it under 12 s in each part.

| Sitting | The new build | What ran |
|---|---|---|
| 1 | `8cc0fbb6` | All of `bench/regressions.py`, in two halves, with four suites at once |
| 2 | `e4499b33` and the fix below | The rollup, one engine at a time. The three rollup suites again. Then the shapes, TPC-H, TPC-DS and the spill store side by side, on eight cores each. Then small queries |
| 3 | `30cd7ae8`, the fix and [the new estimate](cost-model.md#input-from-s3) | Longer nights of the spill store beside `bench/rented.py`. Then the leader's loss, and two suites, each alone |

**The release has later commits, which are not timed here.** Among them are changes to preemption and to the scheduler.

## The broad set

It has 210 cases, and took nine minutes. These are geometric means of new over old. Each case's figure is the median of three runs, or of seven if it looked slower.

| Suite | Cases | Seconds | Processor seconds | In a later sitting |
|---|---|---|---|---|
| Rollups, workers of 64 MiB | 15 | 0.88 | 0.87 | 0.87, 0.89 |
| Of 1,800 MiB | 15 | 0.96 | 0.89 | 0.92, 0.86 |
| Of 16 GiB | 15 | 0.94 | 0.90 | 0.95, 0.90 |
| The night's steps | 15 | 0.78 | 0.76 | |
| Ways in and out | 16 | 0.80 | 0.87 | 0.81, 0.93 |
| Changes | 2 | 0.93 | 0.93 | |
| TPC-H | 22 | 0.96 | 0.98 | 1.00, 1.03 |
| TPC-DS | 99 | 0.93 | 0.93 | |
| Small queries | 11 | 1.00 | 0.91 | |

The windows that 0.3.1 had slowed now take 0.29 (`dwell`), 0.36 (`sessions`) and 0.37 (`top10`) of its time.

| Flagged or suspected | Seconds | Processor seconds | Verdict |
|---|---|---|---|
| Several DISTINCT columns | 1.31 to 1.40 | 1.31 to 1.35 | Real |
| TPC-H 7; `table put`; to Parquet | 1.21; 1.12; 1.21 | 1.05; 1.00; 1.03 | With their suites alone, 1.01, 0.97 and 0.98. Probably the shared disk. Processor time was then 1.12, 1.00 and 1.13, by under 0.1 s |
| Lookups through Flight SQL, once 1.2 | 1.06 | 1.11 | 1 ms a query. Not flagged, and not examined |
| The rollup on 64 MiB, once 1.08 | 0.98, 1.08 | 0.96, 1.03 | Within the noise of two sittings |
| `ledger` and `ids`, once 1.05 and 1.13 | 0.90 to 1.10 | 0.87 to 1.06 | Not flagged at any size of worker |

## The one real regression

The query counts distinct shipments, customers and routes for each depot. On 16 million rows its map took 3.8 s of task time against 1.6, and `EXPLAIN` showed why without a profile.
Once the shuffle was compact, customers and routes went as pairs, "62.2 MiB against 251.8 MiB of rows". 0.3.1 had put the same rows at 84.5 MiB.

A compact shuffle pads a row to whole words in memory, and [sends it as columns](compact-columns.md). The choice of route compared pairs with the padded size. So pairs seemed to halve the bytes,
which they must do to pay for their hash table. It now uses the size in a run. For a plain shuffle the two sizes are equal, so no other plan changes.

| Workers | Before: seconds, processor seconds | With this change alone | Over 0.3.1, before | After |
|---|---|---|---|---|
| 8 of 64 MiB | 2.82, 16.3 | 2.39, 13.9 | 1.35, 1.31 | 0.99, 1.05 |
| 2 of 1,800 MiB | 2.40, 14.8 | 2.14, 12.1 | 1.40, 1.35 | **1.15**, 1.05 |
| 1 of 16 GiB | 2.09, 13.6 | 1.73, 10.6 | 1.31, 1.35 | 1.03, 1.01 |

Before and after ran on different VMs, so compare the ratios. The worst runs after were 2.47, 2.30 and 1.86 s. The remaining 0.3 s may be the large sample and the longer map tasks, which is a guess.
Refusing the compact shuffle for several DISTINCT columns was the other option. It was not tried, because `audience` takes 0.51 to 0.80 of 0.3.1's processor time as it is.

## The rollup of 384 million rows

The method is [that of 0.3.0](release-timings-0.3.md#8-workers-of-64-mib-and-384-million-rows-from-a-cold-disk), with the seeds 404 and 405: 8 workers of 64 MiB on 8 cores, and a cold disk. Seconds are in the order of the runs.

| Night | 0.3.1 | New | Medians |
|---|---|---|---|
| Clean | 13.93, 13.44, 13.84 | 11.10, 12.08, **14.52** | 0.87 |
| Clean, before the loss (not checked) | 12.10, 17.10, 13.27 | 11.68, 12.64, 13.27 | 0.95 |
| One worker lost at 60% | 14.84, 24.49, 18.91 | 15.88, **25.04**, 18.93 | 1.00 |
| The leader lost at 60%, in sitting 3 | Not run | 16.20, 15.89, 17.21 | |
| Clean, before that (not checked) | | 11.73, 12.76, 12.04 | |

A worker peaked at 47.1 MiB. DuckDB 2.0 took 32.7, 40.8 and 37.2 s, with 18 GiB. Spark 4.3 took 175.7 s in its one run, with 15 GiB.

## The shapes

`bench/every_shape.py --rows 16000000 --seed 404 --workers 8`. Processor seconds are medians of three, with the worst in brackets.

| Shape | DuckDB 2.0 | 0.3.1 | New | Bytes a row, 0.3.1 | New |
|---|---|---|---|---|---|
| `plain` | 13.4 | 4.2 (4.4) | **4.3** (4.5) | 22.1 | 22.0 |
| `flat` | 22.5 | 15.3 (15.7) | 10.4 (10.5) | 52.8 | 46.1 |
| `together` | 5.8 | 5.2 (5.5) | 2.9 (3.0) | 10.3 | 6.3 |
| `wide` | 39.7 | 27.7 (29.5) | 16.6 (17.8) | 140.9 | 65.9 |
| `cube` | 99.8 | 19.0 (19.7) | 12.3 (12.5) | 42.4 | 32.8 |
| `strings` | 17.5 | 7.8 (7.9) | 6.9 (7.3) | 41.2 | 26.0 |
| `ids` | 27.6 | 8.8 (9.0) | 8.1 (8.5) | 47.9 | 33.9 |
| `ledger` | 23.5 | 10.8 (10.8) | 9.4 (10.4) | 46.5 | 31.7 |
| `audience` | 22.9 | 7.5 (8.1) | 5.1 (5.4) | 15.9 | 11.0 |

## TPC and small queries

`bench/tpc.py` ran at scale 5, beside DuckDB 1.5.5. All 121 answers agreed. Ratios are our time over DuckDB's.

| Suite | Geometric mean, best of three runs | Worst of three | The worst query |
|---|---|---|---|
| TPC-H | 1.82 | 1.85 | 3.8 (query 2) |
| TPC-DS | 2.25 | 2.10 | 6.3 (query 90, at 0.19 s) |

In `bench/sharing.py --cases idle`, one client's median was 46, 37 and 36 ms, against 46, 38 and 39 with 0.3.1. 32 clients got **109**, 150 and 131 queries a second, against 132, 143 and 144.

## The spill store

`bench/spill_store.py` has three members and nine elastic workers, each with 256 MiB and a quarter of a core. With its 96 million rows, a clean night took 8.5, 8.8 and 8.8 s. Times are over those.

| Night | Without a store | With it | Target | Writes | Reads |
|---|---|---|---|---|---|
| Clean | 1 | **1.05**, 0.96, 0.93 | 1.03 | 170 to 180, 0.1 GB | None |
| Clean, writing through | | 1.16, 1.09, 1.01 | | 910, 1.4 GB | None |
| No disks | No end in 4 | **1.42, 1.42, 1.46** | 1.3 | 690, 1.0 GB | 830, 0.8 GB |
| Elastic workers replaced once a night | 3.93, and twice no end in 4 | **1.95, 1.86, 2.07** | 1.6 | 950, 1.5 GB | 1,500 to 1,900, 0.9 GB |
| Twice a night | 3.94, and twice no end in 4 | **2.55, 2.06, 2.66** | 1.6 | 910, 1.5 GB | 2,400 to 3,000, 1.3 to 1.5 GB |
| All of them lost at 80% | 1.94, 1.87, 1.80 | 2.00, 1.93, 1.23 | | 170 to 900 | 200 to 360 |
| The same, writing through | | **1.60, 1.51, 1.63** | 1.35 | 930, 1.4 GB | 790 to 940, 0.6 GB |

We guessed that so short a night mostly measures the 3 s that make a death. So three nights of 384 million rows ran side by side, with `--member-disk 640m`. **Their baseline was spoiled.**
The clean night took 44 to 45 s, probably because `bench/rented.py` was making its data beside it, and the next one, with an unused store, took 36.4 s. The table uses the lower figure.
The faults were timed by the higher one, so the turnover was slower than intended, and the mass loss came too late to count.

| Night | Seconds | Over 36.4 s | Writes | Reads | Median read |
|---|---|---|---|---|---|
| No disks | 51.9, 52.9, 50.7 | **1.39 to 1.45** | 2,800, 4.5 GB | 4,400, 3.9 GB | 1.05 MB |
| Replaced every 44 s | 60.2, 59.6, 59.8 | **1.64 to 1.65** | 3,100, 5.7 GB | 17,000, 2.7 GB | 0.12 MB |
| Every 22 s | 63.4, 63.0, 68.1 | **1.73 to 1.87** | 3,200, 5.8 GB | 33,000, 4.7 GB | 0.10 MB |

The guess holds for part of the turnover's cost, and not for the night without disks.

## Not renewed

48 slowed workers, the other workloads of `cargo xtask bench`, `bench/spot.py`, the night's steps beside DuckDB and Spark, ClickBench, h2o, changes beside other engines, the rollup beside 200 clients, and the Spark plug-in.
