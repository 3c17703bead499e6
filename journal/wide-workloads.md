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

## After the new row format

The old binary (`120d17b`) and the new ran at the same time, on 48 million rows in memory with 8 workers of 64 MiB. The machine was
overloaded, so only the ratios of processor time mean much. Over three or four such pairs, sums of doubles took 0.76 to 0.80, one row
per shipment 0.84 to 0.87, and the top 1,000 strings 0.90 to 0.96. **The last misses its target of 0.85.**

| Tried | Outcome |
|---|---|
| No dictionary and no Snappy for a result's unique strings | Kept. Snappy had been 17 of the 365 ns of one row per shipment |
| A large combiner at the map only if it should remove a fifth, which is what a task demands of it | Kept. Sums of doubles fell by 8 to 9%, and one row per shipment by 4 to 7% |
| A hash for strings of 16 to 64 bytes with no branch on the length | Removed. The compiler vectorised it badly: 23 ns a row against 18 |
| Dropping a top K's losers before encoding them, and reusing a table's strings as the result's | Removed. With that hash they changed nothing, and a profile showed about 2 ns |
| Four times the buckets, so that the last stage's table fits the cache | Removed. Sums of doubles took 226 ns against 195 |

A sixth of the top 1,000's time is cache misses in that table: a slot, a row and a string for each record.
