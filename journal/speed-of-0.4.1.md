# What the fixes of 0.4.1 cost, on one machine

**The question.** [The last comparison](speed-beside-0.4.0.md) came before the fixes of limits, and left TPC-DS out. Is anything in `bench/regressions.py` slower than in 0.4.0 now?

**The answer.** No suite's geometric mean is over 4% slower, and all 210 cases gave 0.4.0's answers in both sittings. **Two cases were slower both times:** `table put`, and the first step of the `night` suite, a rollup of half a second.

## Method

The whole set ran twice with its defaults, each time on a fresh VM of 32 AMD EPYC cores: on `a41c91dd`, and on `bd95f749`. The old build was `e1ae0fae`. The builds took turns three times, and seven times for a case that looked slower.
Up to four suites ran at once on one disk. During the second sitting's rollups, the cores together waited 88 s for their host.

| New over old | Cases | Seconds | Processor seconds |
|---|---|---|---|
| Rollups on 8 workers of 64 MiB | 15 | 1.00; 1.00 | 1.00; 1.00 |
| Rollups on 2 workers of 1,800 MiB | 15 | 1.00; 0.98 | 0.99; 0.98 |
| Rollups on 1 worker of 16 GiB | 15 | 1.02; 0.93 | 1.01; 0.99 |
| The night's steps | 15 | 0.95; 0.98 | 0.98; 1.00 |
| Ways in and out | 16 | 1.02; 1.03 | 1.03; 1.00 |
| Series of changes | 2 | 0.98; 1.00 | 0.98; 1.01 |
| Small queries | 11 | 1.04; 0.99 | 0.98; 0.98 |
| TPC-H | 22 | 1.02; 0.99 | 1.01; 1.01 |
| TPC-DS | 99 | 1.01; 1.03 | 1.01; 1.03 |

## Single cases

| Case | Seconds | Processor seconds | What we know |
|---|---|---|---|
| The night's `rollup` | **1.19; 1.22** | 1.14; 1.06 | It is 0.1 s. Alone, in 25 turns on a busy machine, it took 1.02 and 1.00. It runs first, while three other suites start. **The cause is not found** |
| `table put` of 2 million rows | **1.65; 1.07** | 1.24; 1.11 | It checks a file's statistics against its rows. The shared disk makes its seconds vary |
| `table put` of 100,000 rows | 1.13; 1.21 | 1.00; 1.40 | Under 10 ms |
| Reading CSV | 0.96; 0.97 | 1.06; 1.02 | It was 1.13 |
| A small GROUP BY through Flight SQL | 0.96; 0.97 | 0.95; 0.86 | It was 1.10, which was noise |

Six other cases were flagged in one sitting and not in the other, at 1.05 to 1.15: TPC-H 10, TPC-DS 22, `few groups` and `plain` on 16 GiB, and saving to the cluster and to Parquet. Saving to the cluster took 1.09 in the last comparison too, with no more processor time.

The set has no overwrite of a plain folder, which still [waits 250 ms](cost-of-writes.md#the-sleep-was-removed-and-put-back), and no Iceberg table or dbt model.
