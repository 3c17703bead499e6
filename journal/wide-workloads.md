# Workloads as teams have them

**The problem.** The benchmark's input had seven columns of integers and decimals, written with Snappy by Tidewater itself.
Real scan events are wide, and are written by Spark with zstd, INT96 timestamps, UUID strings for ids and doubles for money.
On such data Tidewater was often slower than DuckDB, and the benchmark could not show it.

`bench/wide.py` has Spark 4.3 write 50 million rows of 40 columns (4.3 GB), once as 50 files and once as 1,000 Hive partitions.
Shipment ids are random version 4 UUIDs. Customers, routes and depots are codes such as `C-000012345`.

## Before any change

One run of each on 8 cores of a busy machine, with the input in memory. Tidewater is `7b3dd77` with 8 workers of 64 MiB.
The wall times are noisy, so the CPU seconds in brackets are the better guide. Every answer was checked.

| Seconds (CPU seconds) | `7b3dd77` | DuckDB | ClickHouse | DataFusion |
|---|---|---|---|---|
| The rollup with UUID ids, 54.5 bytes a row | 19.5 (53.4) | 12.6 (78.3) | 25.2 (161) | Out of memory |
| Four sums of doubles, 31.6 bytes a row | 3.44 (17.1) | 2.82 (14.2) | 5.90 (32.8) | 1.78 (10.9) |
| A pivot over doubles | 3.29 (20.6) | 0.51 (2.9) | 1.10 (6.7) | 1.44 (10.1) |
| A narrow time filter | 2.56 (8.0) | 0.69 (2.7) | 0.56 (2.1) | 0.79 (2.6) |
| One row per shipment, 62.0 bytes a row | 5.30 (29.6) | 6.54 (38.6) | 6.36 (37.5) | 8.42 (39.5) |
| The top 1,000 strings | 6.14 (18.0) | 1.53 (10.9) | 1.81 (13.4) | 4.85 (24.4) |
| A thousand partitions | 1.16 (3.9) | 0.54 (2.5) | 0.88 (4.9) | 0.87 (5.0) |

## What went wrong on the way

- **DataFusion took 113 GB** for the rollup as one `count(DISTINCT)` query for each grouping set, and the kernel killed it and two
  other processes. It now gets each set as two levels of `GROUP BY`, and any peer is stopped at half of the machine's memory.
- **Spark took about 50 µs a row** to write the data, because the JVM does not compile a method as large as the one that Spark
  generates for 40 columns. `-XX:-DontCompileHugeMethods` removed most of that.
- **The first recipients were too regular.** Nine in ten were `user` and nine digits, which an engine can pack into one integer.
  They now have names and domains of several lengths, so that this workload measures general strings.

Sums of doubles are compared with DuckDB's to 12 digits, since its sums are not exact. The differential test checks exactness.
