# The new build beside 0.3.1, on one machine

**The question.** Is the rollup cheaper than in 0.3.1, on every shape, and did anything else become over 10% slower?

**The answer.** On regular and realistic scans on one host, little changed: 0.92 to 1.02 of the processor time, and the same bytes. `together`, `wide` and `flat` take 0.51, 0.73 and 0.74
of the processor time. Behind slow links the shuffle falls from 20.4 to 14.2 bytes a row, but the time only by 4%. Printing CSV takes 0.56 of the time.
**Eight cases were over 10% slower in elapsed time, not counting differences of 0.03 s or less**, and their cause is not known. No answer that we saw was wrong.

## How it was measured

The new build is `06657648`, and the old one is `b08e8957` (0.3.1). Later commits are not timed here. Both came from `cargo build --release --bin tidewater`, on a fresh VM with
32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4. The scripts are the new build's. Old and new took turns, three times each, with no warm-up and the input in the page cache.
`regressions.py` gives a case seven runs if it looks slower after three.

The first table's data has a new seed, 110, and its answers were checked against DuckDB 1.5.5. `rented.py` and `regressions.py` use their default seeds.
The first checks the generator's digest, and the second compares new with old.

**For lack of time, several things ran side by side**, each on eight cores of its own but on one disk: two for the scans, four for the shapes, and three or four suites. Only `rented.py` ran alone.
So elapsed times are noisy, above all for the shapes, and processor times are the better guide. The host had other tenants: the cores together waited for it under 6 s in each part.

```sh
tidewater scans write REGULAR --rows=64000000 --seed=110
tidewater scans write REALISTIC --rows=32000000 --seed=110 --realistic
# A wrapper also recorded each run's elapsed time, which this script does not print.
python bench/every_shape.py old=OLD new=NEW --folder DATA --rows 16000000 --seed 110 --duckdb-repeats 1 \
    --workers 8 --memory 64MiB --only SHAPE    # or --table FOLDER; or --workers 2 --cores 4 --memory 1800MiB
python bench/rented.py old=OLD new=NEW --folder DATA --rows 48000000 --workers 4 --memory-mib 1800
python bench/regressions.py OLD NEW --folder DATA --only 'night|in-out|changes|small'
python bench/regressions.py OLD NEW --folder DATA --only 'rollup-64MiB|rollup-1800MiB|tpch'
```

## The rollup

Figures are medians, with the worst run in brackets. Bytes are those of the last run. Workers are 8 of 64 MiB unless stated; those of 1,800 MiB have four cores each.
Regular scans have 64 million rows, realistic ones 32 million, and the shapes 16 million.

| Input | Seconds, old | New | Processor seconds, old | New | Ratio | Bytes a row, old | New |
|---|---|---|---|---|---|---|---|
| Regular | 3.34 (3.52) | 3.15 (3.22) | 17.8 (18.2) | 16.7 (17.0) | 0.94 | 20.5 | 20.5 |
| Regular, 2 of 1,800 MiB | 2.78 (3.05) | 2.49 (2.58) | 15.1 (17.8) | 14.6 (15.5) | 0.97 | 20.5 | 20.5 |
| Realistic | 2.00 (2.16) | 1.86 (2.12) | 10.7 (10.8) | 9.8 (10.4) | 0.92 | 18.2 | 18.1 |
| Realistic, 2 of 1,800 MiB | 1.74 (1.96) | 1.75 (1.81) | 9.5 (10.0) | 9.7 (9.9) | 1.02 | 18.0 | 17.8 |
| `plain` | 1.35 (1.68) | **1.50** (1.66) | 5.3 (5.4) | 5.2 (5.2) | 0.98 | 22.1 | 22.1 |
| `flat` | 7.07 (7.69) | 5.14 (7.72) | 19.2 (22.1) | 14.3 (15.6) | 0.74 | 52.8 | 46.2 |
| `together` | 2.33 (2.57) | 2.48 (2.73) | 7.1 (7.3) | 3.6 (4.0) | 0.51 | 10.3 | 6.1 |
| `wide` | 10.06 (11.95) | 6.72 (6.97) | 37.9 (40.2) | 27.8 (28.6) | 0.73 | 139.3 | 86.9 |
| `cube` | 5.90 (6.69) | 5.33 (5.69) | 25.4 (25.7) | 24.4 (25.1) | 0.96 | 42.4 | 41.7 |
| `strings` | 2.70 (3.03) | **3.58** (5.31) | 10.2 (10.9) | 10.8 (11.1) | 1.06 | 41.3 | 41.2 |

Of the first four rows, only the first has ranges that do not overlap. The bytes suggest that all four took the plain route, as is intended on one host; we did not read the plans.

With `rented.py`'s slow links, on 4 workers of 1,800 MiB and 48 million rows from a mock of S3:

| | Seconds | Bytes a row | The links' floor, seconds | Cores busy | A worker's peak, MiB |
|---|---|---|---|---|---|
| Old | 12.9 (12.9) | 20.4 | 9.4 | 26% | 381 |
| New | 12.4 (12.4) | 14.2 | 8.3 | 34% | 330 |

The best runs were 12.7 and 11.8 s. The job's own time fell from 12.3 to 11.2 s, but the client's time outside the job rose from 0.6 to 1.2 s, which takes back half of the gain.

## Everything else

Geometric means of new over old:

| Suite | Cases | Seconds | Processor seconds |
|---|---|---|---|
| The night's steps | 15 | 1.00 | 1.02 |
| Ways in and out | 16 | 0.92 | 0.93 |
| Changes | 2 | 1.02 | 1.03 |
| Small queries | 11 | 0.96 | 0.94 |

Printing CSV fell from 1.65 to 0.92 s (worst 1.04), and JSON from 2.68 to 1.22 s (worst 1.40).

## What was slower

The script flagged these, each after seven runs. It prints only the new build's worst run.

| Case | Seconds, old | New | Ratio | Ratio of processor time |
|---|---|---|---|---|
| Few groups, from a table in the cluster | 0.30 | 0.42 (0.62) | 1.39 | 1.11 |
| 20 lookups through Flight SQL | 0.53 | 0.70 (0.96) | 1.31 | 1.10 |
| TPC-H 14 | 0.24 | 0.37 (0.47) | 1.52 | 1.11 |
| TPC-H 18 | 0.44 | 0.58 (0.76) | 1.32 | 0.94 |
| TPC-H 20 | 0.32 | 0.48 (0.68) | 1.50 | 1.01 |
| TPC-H 22 | 0.24 | 0.29 (0.54) | 1.19 | 1.02 |

The other two of the eight are `strings` (1.33) and `plain` (1.11), in the first table. Processor time rose far less than elapsed time, so waiting for the shared disk may explain them.
That is a guess: none was repeated alone. Of TPC-H's 22 queries, 17 had a ratio above 1 in elapsed time, so a small fixed cost is also possible.

These passed 10% by less than the script's least difference, 0.03 s or 0.1 processor seconds: TPC-H 15 in both, and in processor time TPC-H 6, 7 and 11, the step `unscanned`, and reading from S3.

## What failed

The last command reached our limit of 200 s. TPC-H had ended, but the two rollup suites had not both ended, and their partial output was lost. We cannot say whether they only needed longer,
which is likely, or one stalled. So the rollup with string ids, near-unique groups or several DISTINCT columns on scans, and the shapes on large workers, have no figures here.
TPC-DS and the suite of 16 GiB were not run.

## The flagged cases again

0.3.1 and `930e1f16` took turns seven times on six workers of 256 MiB. The machine was overloaded, so only processor seconds are given, as the least and the median.

| Case | 0.3.1 | New |
|---|---|---|
| TPC-H 14 | 0.63, 0.85 | 0.52, 0.78 |
| TPC-H 18 | 1.34, 1.74 | 1.25, 1.75 |
| TPC-H 20 | 1.06, 1.30 | 1.07, 1.46 |
| TPC-H 22 | 0.45, 0.66 | 0.48, 0.56 |
| Few groups, from a table in the cluster | 0.70, 0.72 | 0.63, 0.75 |
| 20 lookups through Flight SQL | 0.58, 0.74 | 0.73, 0.87 |

Only the lookups look dearer again, and the cause is not known. Added waiting would not show here. The lost pruning of DuckDB's files does cost TPC-DS 21, 37 and 39, and is [mostly recovered](confirming-statistics.md#skipping-by-the-keys-themselves).
