# Each query of h2o and ClickBench

These are the times behind the summary in [the benchmarks](earlier-benchmarks.md#other-queries), from a development build of 0.3.0.

```sh
python bench/standard.py target/release/tidewater --rows 30000000
python bench/standard.py target/release/tidewater --rows 100000000 --only 'ClickBench.*' --clickbench ClickBench/duckdb/queries.sql
```

- **The engines** are a development build of 0.3.0 as one running worker of 16 GiB, and DuckDB 2.0 with no memory limit. They took turns on the same
  8 cores, while other work kept the machine's other cores busy. Each time is the best of up to three, and the ratio is Tidewater's over DuckDB's.
- **The time** is from one Parquet file in memory to a Parquet result. Tidewater's includes starting its client, and DuckDB was already loaded.
- **The rows are generated,** so these times cannot be compared with published ones. The real data sets have not been run. ClickBench's
  table has only the columns that its queries use, and its licence keeps those queries out of this repository. The ones that were timed were retyped, and may differ in details.
- **The answers** are compared with rows that tie under a LIMIT in the same order, and floats may differ by one part in a billion. CI
  checks the h2o queries on fewer rows.

| The largest ratios | Why |
|---|---|
| h2o 6 | Every value of an exact median is [shuffled](exact-percentiles.md). Other runs took 1.2 s |
| h2o 1 and 4 | Starting the client, planning and exporting take about 0.06 s |
| h2o 9 | Its sums of floats are exact |
| ClickBench 6 | Each row's string is hashed, although most of them repeat an entry of the file's dictionary |

## h2o, on 30 million rows

| Query | Tidewater, s | DuckDB, s | Ratio |
|---|---|---|---|
| 1 | 0.12 | 0.06 | 2.0 |
| 2 | 0.15 | 0.12 | 1.2 |
| 3 | 0.68 | 0.67 | 1.0 |
| 4 | 0.16 | 0.11 | 1.5 |
| 5 | 0.67 | 0.47 | 1.4 |
| 6 | 1.75 | 0.45 | 3.9 |
| 7 | 0.44 | 0.63 | 0.7 |
| 8 | 1.22 | 1.20 | 1.0 |
| 9 | 0.29 | 0.16 | 1.8 |
| 10 | 3.20 | 3.46 | 0.9 |

## ClickBench, on 100 million rows

| Query | Tidewater, s | DuckDB, s | Ratio |
|---|---|---|---|
| 1 | 0.08 | 0.09 | 0.9 |
| 2 | 0.12 | 0.14 | 0.9 |
| 3 | 0.16 | 0.17 | 0.9 |
| 4 | 0.19 | 0.19 | 1.0 |
| 5 | 0.56 | 0.62 | 0.9 |
| 6 | 0.85 | 0.40 | 2.1 |
| 7 | 0.09 | 0.09 | 1.0 |
| 8 | 0.14 | 0.13 | 1.1 |
| 9 | 1.76 | 1.61 | 1.1 |
| 10 | 1.52 | 2.37 | 0.6 |
| 11 | 0.35 | 0.32 | 1.1 |
| 12 | 0.40 | 0.38 | 1.1 |
| 13 | 0.47 | 0.45 | 1.0 |
| 14 | 1.71 | 1.19 | 1.4 |
| 15 | 0.71 | 0.72 | 1.0 |
| 16 | 0.63 | 0.80 | 0.8 |
| 17 | 1.87 | 2.08 | 0.9 |
| 18 | 2.43 | 1.70 | 1.4 |
| 19 | 3.31 | 3.14 | 1.1 |
| 20 | 0.22 | 0.22 | 1.0 |
| 21 | 0.59 | 1.03 | 0.6 |
| 22 | 0.99 | 1.03 | 1.0 |
| 23 | 1.30 | 1.27 | 1.0 |
| 24 | 0.18 | 0.19 | 0.9 |
| 25 | 0.09 | 0.09 | 1.0 |
| 26 | 0.22 | 0.28 | 0.8 |
| 27 | 0.09 | 0.10 | 0.9 |
| 28 | 0.81 | 1.25 | 0.6 |
| 29 | 9.13 | 8.57 | 1.1 |
| 30 | 0.18 | 0.14 | 1.3 |
| 31 | 0.60 | 0.70 | 0.9 |
| 32 | 0.87 | 0.86 | 1.0 |
| 33 | 3.69 | 3.28 | 1.1 |
| 34 | 2.52 | 3.28 | 0.8 |
| 35 | 2.91 | 3.54 | 0.8 |
| 36 | 0.55 | 0.69 | 0.8 |
| 37 | 1.31 | 1.64 | 0.8 |
| 38 | 1.06 | 1.53 | 0.7 |
| 39 | 0.75 | 0.65 | 1.2 |
| 40 | 4.39 | 3.07 | 1.4 |
| 41 | 0.55 | 0.46 | 1.2 |
| 42 | 0.67 | 0.65 | 1.0 |
| 43 | 0.18 | 0.13 | 1.4 |
