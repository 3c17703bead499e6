# Version 0.3.0 on one machine

**The question.** This release was to cut the rollup's time on a bad night by 40%, and to run a whole night's steps in DuckDB's time and a fifth of Spark's. Does it?

**The answer.** On 48 workers with slow links, the worst night of each round takes 0.52 to 0.55 of 0.2.1's time. **On 8 workers nothing was gained:** the medians are 2% to 5% higher
than 0.2.1's, and the ranges overlap. The steps meet both targets. No run was repeated or left out.

## How it was measured

The new build is `a04dd277`, the old one is `ab45ad54` (0.2.1), and [the baseline](baseline.md) is `1f456c8`. **The release has later commits, which are not timed here.** Among them is
`95e2d13a`, which changes the scheduler (see [one loss in eight](one-loss-in-eight.md)).

All came from `cargo build --release`, on a fresh VM with 32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4. One thing ran at a time, with no warm-up. Each of three rounds ran 0.2.1 on 8 and on 48 workers,
then the new build and the baseline on 8, then DuckDB 2.0.1, and then the new build on 48. Spark 4.3.0 and the steps followed, once each for lack of time.

The host had other tenants. The VM's cores together waited for it for 1, 126 and 0 s in 0.2.1's turns, and for 244, 13 and 4 s in the rest of each round. That may explain the new build's slow first round on 48 workers.
They waited 1 s during Spark's rollup, and 11 s during the steps.

[An earlier entry](nights-after-copies.md#how-it-was-measured) describes the first two scripts.

```sh
nightly.py time DATA --binary B --strict            # and again with --lose 1
bad_night.py DATA --binary B --at 0.3 0.6 0.9
taskset -c 0-5 python bench/steps.py B --rows 48000000 --folder FOLDER --spark
```

## 8 workers of 64 MiB, and 384 million rows from a cold disk

Times are seconds, in the order of the runs, and ratios compare medians. `--lose` first times a clean night whose answer it does not check, so each round also had a clean night of its own.
**Every other answer was checked, and was exact.** Every cap was kept.

| Night | Baseline | 0.2.1 | New | Over the baseline | Over 0.2.1 | Target |
|---|---|---|---|---|---|---|
| Clean | 25.04, 25.88, 25.62 | 11.83, 12.28, 12.68 | 12.88, 12.93, 11.99 | 0.50 | **1.05** | 0.7, **missed** |
| Clean, before the loss (not checked) | 24.19, 27.64, 24.32 | 12.16, 12.05, 11.61 | 11.89, 13.25, 12.13 | 0.50 | **1.01** | |
| One lost at 60% | 33.15, 34.66, 33.33 | 14.25, 18.73, 14.85 | 14.78, 18.56, 15.09 | 0.45 | **1.02** | 0.6, **missed** |
| A worker's peak, MiB | 53.6 | 50.1 | 45.0 | | | |

The baseline survives this loss, although `682b2cc` was the first commit that had been seen to survive one.

The other engines ran through `bench/peers.py` on the same cores and files, from a cold disk. Their answers were exact too.

| Engine | Seconds | Core-seconds | Peak, MiB | The new build's time over it |
|---|---|---|---|---|
| DuckDB | 35.89, 38.21, 36.82 | 279, 297, 287 | 18,159, 18,438, 18,239 | 0.35 |
| Spark | 172.32 | 1,291 | 15,540 | 0.075 |

## 48 slow workers, and 144 million rows in memory

| Night | 0.2.1 | New | Ratio | Target of 0.6 |
|---|---|---|---|---|
| Clean | 16.92, 20.45, 18.88 | 12.52, 12.53, 12.85 | 0.66 | |
| Loss at 30% | 23.71, 26.44, 24.05 | 16.40, 14.37, 13.90 | 0.60 | Barely met. **The first round missed it,** with 0.69 |
| At 60% | 24.55, 26.62, 26.73 | 16.18, 13.58, 13.37 | 0.51 | Met. **The first round missed it,** with 0.66 |
| At 90% | 29.96, no loss, no loss | 14.84, 13.20, 12.89 | 0.44 | Met, against one run |
| The worst of these | 29.96, 26.62, 26.73 | 16.40, 14.37, 13.90 | 0.54 | Met |

"No loss" means that the job ended before the fault was due. Every answer was exact. A worker's peak was 49.3 MiB before, and is 38.1 now.

In the three rounds, the worst loss cost the new build **3.88, 1.84** and 1.05 s. **Four of its nine bad nights cost more than the 1.5 s** that were the target for a direct exchange.

Each build chose its own plan, which explains much of the gain. Runs with the same plan forced on both were last in the queue, and time ran out. [An earlier build](nights-after-copies.md#all-runs) took 0.78 there, which misses the target.

## The night's steps

These are single runs on 48 million rows and six cores, with the input in the page cache. Tidewater had six workers of 256 MiB, and DuckDB 8 GiB. Spark had the settings that were tuned for the rollup,
and one session, so its first steps include warming the JVM. All three engines gave the same 15 results.

| Step | Tidewater, s | DuckDB, s | Spark, s | Over DuckDB | Over Spark | Client, MiB | Over a tenth of the rows |
|---|---|---|---|---|---|---|---|
| `rollup` | 1.40 | 3.45 | 35.37 | 0.41 | 0.04 | 99 | 4.2 |
| `backfill` | 2.33 | 2.18 | 48.33 | 1.07 | 0.05 | 116 | 3.8 |
| `dedupe` | 18.41 | 19.89 | 44.30 | 0.93 | 0.42 | 152 | 9.9 |
| `join_enrich` | 4.97 | 5.52 | 17.67 | 0.90 | 0.28 | 117 | 8.4 |
| `join_agg` | 2.64 | 1.55 | 10.84 | 1.70 | 0.24 | 111 | 9.4 |
| `dwell` | 3.07 | 4.26 | 14.15 | 0.72 | 0.22 | 121 | 7.1 |
| `dwell_p95` | 11.28 | 4.15 | 57.09 | 2.72 | 0.20 | 123 | 8.7 |
| `sessions` | 3.52 | 8.77 | 13.81 | 0.40 | 0.25 | 98 | 7.4 |
| `running` | 3.32 | 172.46 | 29.67 | 0.02 | 0.11 | 120 | 7.0 |
| `share` | 3.58 | 6.44 | 65.18 | 0.56 | 0.05 | 101 | 6.3 |
| `top10` | 0.74 | 4.53 | 15.72 | 0.16 | 0.05 | 94 | 4.0 |
| `path` | 10.36 | 14.23 | 28.00 | 0.73 | 0.37 | 126 | **15.0** |
| `etl` | 3.79 | 3.85 | 20.44 | 0.98 | 0.19 | 138 | 6.8 |
| `sort` | 16.88 | 20.87 | 45.18 | 0.81 | 0.37 | 148 | 9.8 |
| `unscanned` | 0.57 | 0.39 | 4.17 | 1.46 | 0.14 | 91 | 3.3 |
| Geometric mean | | | | 0.62 | 0.15 | | |
| Target | | | | 1 | 0.2 | 256 | 12 |

DuckDB's 172 s for `running` flatter the mean, which is 0.79 without that step. Four steps are slower than in DuckDB. **`path` misses the target for ten times the rows.** No cause was looked for.

In a small trial, Spark's `share` differed, because Spark sorts NULLs first. The script now adds `NULLS LAST` for it.

## The wide workloads

After the fix of [a wrong answer](bugs/rank-in-place-of-a-code.md), the benchmark's `wide` group ran once on 20 million rows. **All seven answers were exact.** A build may have been running beside it,
so the seconds are only a guide: `uuid-rollup` 1.96, `double-sums` 0.71, `pivot` 0.28, `time-filter` 0.34, `per-shipment` 1.36, `top-strings` 0.91 and `small-partitions` 0.41.
