# Earlier benchmark results

These are the results that were published before the present row format, in the words of their time. A *sitting* is one
benchmark run. [The figures of 0.3.0](#the-figures-of-030) follow them. The current results are in [docs/reference/benchmarks.md](../docs/reference/benchmarks.md).

On 8 cores and 512 MiB in all, Tidewater rolls up 384 million scans (11 GB) in **15 to 16 s**, from a cold cache to
three fsynced copies. DuckDB takes 34 to 37 s with 18 GB, and just reading the data takes 3.4 s. In another sitting, a
tuned Spark took 167 s. [Many workers](#many-workers) has the nights on up to 100 machines.

![The rollup against the floor and DuckDB, and the other workloads against DuckDB](benchmarks.svg)

```sh
cargo xtask bench --binary baseline=OLD --binary now=target/release/tidewater   # OLD is a build of 1f456c8
cargo xtask bench report --chart journal/benchmarks.svg
```

Down to "Many workers", everything was measured on one VM at a time, an AMD EPYC of 32 cores on a shared host, with DuckDB 2.0.1,
unless it says otherwise. Every answer was checked. Each figure takes Tidewater's worst run and the median run of what it is compared with. Bytes for
each hop count only what leaves a worker. [The journal](benchmark.md) says how the peers are run.

## Wide files from Spark

These inputs have 50 million rows of 40 columns (4.3 GB). Spark wrote them with zstd, INT96 timestamps, UUID shipment ids, string
codes for keys and doubles for money. Five of the seven workloads meet their required time, and **the pivot and the small partitions
miss it**. In those two, a job of half a second also waits about 0.1 s for the client to sample the input and read the footers.

```sh
cargo xtask bench --only wide
```

This is `6e05127` with 8 workers of 64 MiB, in turn with DuckDB on the same 8 cores of an otherwise idle VM. Each run starts from a
cold cache and ends with its result fsynced, and every answer was checked. The ratio is Tidewater's worst run over DuckDB's median.

| Workload | Tidewater, seconds | DuckDB, seconds | Ratio | Required | DuckDB's memory |
|---|---|---|---|---|---|
| The rollup with UUID ids, at 23.8 bytes a row (32 are allowed) | 4.06, 4.04, 4.33 | 10.47, 10.68, 11.69 | 0.41 | 0.5 | 7.3 GiB |
| Four sums of doubles for 6 million groups | 1.61, 1.71, 1.85 | 1.97, 1.87, 1.98 | 0.94 | 1 | 5.3 GiB |
| A pivot of `sum(CASE ...)` over doubles | 0.52, 0.53, 0.56 | 0.47, 0.51, 0.52 | **1.10** | 1 | 0.3 GiB |
| A narrow time filter on INT96 | 0.44, 0.43, 0.47 | 0.71, 0.73, 0.64 | 0.66 | 1 | 1.0 GiB |
| One row per shipment, with min and max of strings | 3.11, 2.97, 2.88 | 7.14, 5.01, 5.52 | 0.56 | 1 | 11.7 GiB |
| The top 1,000 of 10 million string groups | 1.98, 2.26, 2.22 | 2.29, 2.20, 2.68 | 0.99 | 1 | 4.2 GiB |
| A thousand small Hive partitions | 0.61, 0.70, 0.61 | 0.56, 0.58, 0.56 | **1.25** | 1 | 0.3 GiB |

`7b3dd77` was timed only on a busy machine, in turn with `6e05127` and DuckDB, with the input in memory. Wall times there varied
up to fourfold, so this table gives CPU seconds, as the range of three runs.

| CPU seconds | `7b3dd77` | `6e05127` | DuckDB | Shuffled bytes a row, before and after |
|---|---|---|---|---|
| The rollup with UUID ids | 55.0 to 58.0 | 24.9 to 29.0 | 89.8 to 92.6 | 54.5, 23.8 |
| Four sums of doubles | 17.8 to 18.0 | 11.1 to 11.7 | 13.9 to 16.3 | 31.6, 15.9 |
| The pivot | 17.9 to 23.8 | 3.0 to 3.2 | 2.7 to 3.1 | |
| The time filter | 8.0 to 8.5 | 1.9 to 2.0 | 2.6 to 2.7 | |
| One row per shipment | 35.7 to 44.3 | 14.1 to 20.3 | 33.3 to 45.8 | 62.0, 21.5 |
| The top 1,000 | 14.1 to 19.0 | 10.7 to 13.7 | 14.7 to 18.0 | 24.5, 25.0 |
| Small partitions | 3.4 to 3.6 | 1.9 to 2.3 | 2.1 to 2.2 | |

[The journal](wide-workloads.md) has one run of ClickHouse and of DataFusion on the busy machine. There, DataFusion was
faster than DuckDB on the sums of doubles, and ClickHouse on the time filter. DataFusion has no time for the rollup with UUID ids.

## Misses

The rest of this page is about the narrow files. The last sitting met every must that it measured. [The one before](#a-slow-sitting) missed two.

| | Target | Result | Why, and what was tried |
|---|---|---|---|
| Floors, in one run of the slow sitting | **Must: 6** | **11.0** | Not explained, and not seen in the last sitting's six runs of the rollup. A first run on new data is sometimes up to twice as slow: `no-hub` took 26.8 s and then 15.1, nearly all of the difference in the map, with about the same processor time |
| The hub against none, in the slow sitting | **Must: 1.1**; aim: 1 | **1.42**, and 1.04 in the last | The two cases do not take turns, and the host was busy during the hub's. The floor and DuckDB slowed with it |
| Floors, and speed against DuckDB | Aim: 3 and 3 | 4.7 and 2.2 | [The disk limits the map, and the processor the reduce](disk-io.md). [Compression](#compression) gave 8%. [A full sort, columns and pushing](three-alternatives.md) did not win |
| Speed against Spark | Aim: 20 | 10.9 | The same. [Spark](#spark) shares one shuffle among its three queries |
| Bytes a row | Aim: 16 | 17.4 | It was 21.1 before [compression](compression.md). [Most of what is left is information](run-format.md) |
| Few groups; near-unique groups; TPC-H Q1 | Aim: less than DuckDB | 1.07; 1.07; 1.12 | The first is within 4% of the floor. The second saves three copies of a large result, and took 1.57 until they were made while it is written. Q1 is 0.1 s behind |
| One of 15 workers lost at 90% | Aim: 19.9 s | 20.0 s | That run lost the leader, which costs an election as well |

## The last sitting

`74383c9` against `baseline`. The baseline's worst run, 37.5 s, was a slow first one. By medians it takes 26.9 s against 15.05.

### The rollup

|  | baseline | now | Must | Aim | Verdict |
| --- | --- | --- | --- | --- | --- |
| Cold, confined and saved, in floors | 10.96 | 4.66 | 6 | 3 | must met, aim missed |
| Speed against DuckDB with all memory | 0.92 | 2.16 | 1.5 | 3 | must met, aim missed |
| Core-seconds a row, 2 workers against 8 |  | 0.74 | 1.25 | 1.1 | aim met |
| Time with a 30% hub against none |  | 1.04 | 1.1 | 1 | must met, aim missed |
| Bytes received, busiest against median | 1.00 | 1.02 | 1.5 | 1.1 | aim met |
| Shuffle bytes an input row, largest hop | 21.20 | 17.39 | 28 | 16 | must met, aim missed |

### Other workloads

Time against DuckDB with all the memory it wants.

|  | now | Must | Aim | Verdict |
| --- | --- | --- | --- | --- |
| Few groups, no distinct | 1.07 | 1.5 | 1 | must met, aim missed |
| Several distinct columns | 0.69 | 1.5 | 1 | aim met |
| Near-unique groups | 1.07 | 1.5 | 1 | must met, aim missed |
| String tracking numbers | 0.63 | 1.5 | 1 | aim met |
| One distinct value in a fifth of rows | 0.75 | 1.5 | 1 | aim met |
| A distinct column with few values | 0.99 | 1.5 | 1 | aim met |
| A hub that appears late | 0.65 | 1.5 | 1 | aim met |
| Hot NULLs | 0.59 | 1.5 | 1 | aim met |
| Input sorted by key | 0.99 | 1.5 | 1 | aim met |
| TPC-H Q1 | 1.12 | 1.5 | 1 | must met, aim missed |
| Few groups, no distinct, in floors | 1.04 |  | 1 | aim missed |

### Balance

Bytes received, busiest worker against median, where the median is over 16 MiB.

|  | now | Must | Aim | Verdict |
| --- | --- | --- | --- | --- |
| Several distinct columns | 1.18 | 1.5 |  | must met |
| Near-unique groups | 1.11 | 1.5 |  | must met |
| String tracking numbers | 1.09 | 1.5 |  | must met |
| One distinct value in a fifth of rows | 1.12 | 1.5 |  | must met |
| A distinct column with few values | 1.12 | 1.5 |  | must met |
| A hub that appears late | 1.14 | 1.5 |  | must met |
| Hot NULLs | 1.11 | 1.5 |  | must met |
| Input sorted by key | 1.10 | 1.5 |  | must met |

### A bad night

Seconds. The must is 1.15 clean nights and 5 s, and the aim 1.05 and 3 s. The first run loses the leader.
There are two runs of each, not three: the sitting ran out of time.

|  | now | Must | Aim | Verdict |
| --- | --- | --- | --- | --- |
| One of 15 workers lost at 30% | 17.75 | 23.53 | 19.92 | aim met |
| One of 15 workers lost at 60% | 18.97 | 23.53 | 19.92 | aim met |
| One of 15 workers lost at 90% | 20.00 | 23.53 | 19.92 | must met, aim missed |

### Every run

Times are in the order of the runs. The other columns give the largest.

| Case | Engine | Million rows | Seed | Seconds | CPU seconds | Peak MiB a process | Median MiB received | Busiest to median | Bytes a row, by hop | Input read again, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no-hub | now | 384 | 53 | 26.80, 15.09, 15.41 | 102.5, 96.7, 97.2 | 50 | 905.0 | 1.03 | 17.39 + 2.15 | 0.0 |
| rollup | floor | 384 | 53 | 3.42, 3.20, 3.77 | 24.2, 23.9, 28.4 | 649 |  |  |  |  |
| rollup | duckdb | 384 | 53 | 34.50, 34.30, 36.90 | 266.0, 266.0, 284.0 | 18253 |  |  |  |  |
| rollup | baseline | 384 | 53 | 37.50, 24.20, 26.90 | 112.8, 112.8, 122.4 | 52 | 1064.0 | 1.00 | 21.20 + 2.04 | 0.0 |
| rollup | now | 384 | 53 | 15.00, 15.95, 15.05 | 92.8, 100.8, 92.7 | 52 | 898.0 | 1.02 | 17.39 + 2.15 | 0.0 |
| two-workers | now | 384 | 53 | 40.70, 43.80, 44.40 | 74.0, 80.0, 81.1 | 60 | 2023.0 | 1.04 | 9.85 + 1.19 | 0.0 |
| clean-night | now | 384 | 53 | 15.15, 17.07 | 105.0, 119.5 | 45 | 514.0 | 1.08 | 18.70 + 2.34 | 0.0 |
| lose-at-0.3 | now | 384 | 53 | 17.75, 17.52 | 103.2, 118.3 | 46 | 545.0 | 1.08 | 18.61 + 2.33 | 4.7 |
| lose-at-0.6 | now | 384 | 53 | 18.97, 18.71 | 115.2, 120.2 | 47 | 551.0 | 1.18 | 18.90 + 2.33 | 6.5 |
| lose-at-0.9 | now | 384 | 53 | 20.00, 17.43 | 120.6, 110.6 | 46 | 546.0 | 1.09 | 19.94 + 2.33 | 6.5 |
| few-groups | floor | 96 | 53 | 1.16, 1.15, 1.08 | 7.6, 7.4, 7.3 | 533 |  |  |  |  |
| few-groups | duckdb | 96 | 53 | 1.27, 1.12, 1.10 | 8.2, 7.6, 7.0 | 543 |  |  |  |  |
| few-groups | now | 96 | 53 | 1.17, 1.20, 1.15 | 6.6, 6.5, 6.5 | 23 | 0.0 |  | 0.10 | 0.0 |
| several-distinct | duckdb | 96 | 53 | 7.18, 6.69, 6.71 | 54.6, 51.7, 50.9 | 11244 |  |  |  |  |
| several-distinct | now | 96 | 53 | 4.63, 4.52, 4.33 | 30.6, 30.2, 28.4 | 36 | 157.9 | 1.18 | 13.60 + 0.04 | 0.0 |
| near-unique | duckdb | 96 | 53 | 6.96, 5.94, 5.61 | 46.5, 39.0, 37.6 | 8509 |  |  |  |  |
| near-unique | now | 96 | 53 | 5.66, 6.38, 6.06 | 31.9, 34.1, 31.6 | 47 | 141.7 | 1.11 | 12.38 | 0.0 |
| tracking | duckdb | 96 | 53 | 13.94, 12.30, 12.04 | 106.2, 93.1, 91.4 | 9060 |  |  |  |  |
| tracking | now | 96 | 53 | 7.79, 6.68, 6.72 | 41.3, 35.8, 36.9 | 43 | 375.0 | 1.09 | 30.80 + 2.02 | 0.0 |
| hot-value | duckdb | 96 | 53 | 7.39, 8.42, 7.64 | 56.8, 65.1, 59.2 | 5092 |  |  |  |  |
| hot-value | now | 96 | 53 | 5.76, 5.59, 5.01 | 37.0, 36.0, 31.2 | 41 | 248.0 | 1.12 | 18.10 + 3.53 | 0.0 |
| few-values | duckdb | 96 | 53 | 5.08, 4.92, 5.15 | 39.2, 37.9, 39.2 | 4041 |  |  |  |  |
| few-values | now | 96 | 53 | 4.90, 5.03, 4.78 | 33.2, 33.2, 32.2 | 43 | 169.0 | 1.12 | 13.40 + 1.36 | 0.0 |
| late-hub | duckdb | 96 | 53 | 7.63, 7.06, 6.97 | 58.7, 54.1, 53.4 | 5286 |  |  |  |  |
| late-hub | now | 96 | 53 | 4.60, 4.45, 4.22 | 24.3, 22.9, 23.1 | 40 | 222.0 | 1.14 | 17.04 + 2.08 | 0.0 |
| hot-nulls | duckdb | 96 | 53 | 7.54, 7.31, 7.78 | 58.2, 56.4, 60.3 | 4210 |  |  |  |  |
| hot-nulls | now | 96 | 53 | 4.40, 4.36, 4.46 | 28.0, 27.8, 28.8 | 36 | 183.5 | 1.11 | 14.89 + 1.12 | 0.0 |
| sorted | duckdb | 96 | 53 | 4.87, 4.72, 4.97 | 36.8, 35.6, 37.3 | 4082 |  |  |  |  |
| sorted | now | 96 | 53 | 4.64, 4.84, 4.60 | 30.1, 30.4, 29.9 | 43 | 201.0 | 1.10 | 14.02 + 3.53 | 0.0 |
| tpch-q1 | duckdb | 96 | 53 | 1.06, 1.03, 1.01 | 7.4, 7.3, 7.1 | 987 |  |  |  |  |
| tpch-q1 | now | 96 | 53 | 1.15, 1.10, 1.13 | 7.8, 7.5, 7.7 | 25 | 0.0 |  | 0.00 | 0.0 |

### An independent yardstick

A script that shares no code with Tidewater makes its own 384 million rows, drives the public commands, and checks the
answer with DuckDB. Every answer was exact.

| Commit | Night | Seconds | Floor | Peak MiB |
|---|---|---|---|---|
| `74383c9` | 8 workers, cold and confined | 16.05, 14.78, 14.71 | 3.41, 4.16, 3.84 | 52.5 |
| `eeba883` | The same, as the first job of the slow sitting | **32.55** | 2.96 | 47.2 |
| `eeba883` | 15 workers: clean, then one lost at 60% | 13.57, 15.29 | | 51.1 |
| `eeba883` | 1,000 workers on 32 cores and one disk: clean, then ten lost at 60% | 26.88, 31.35 | | 32.1 |

## Earlier sittings

What the last one did not repeat. Unless it says so, these commits did not compress.

### Spark

Spark 4.3.0 on the same 8 cores, with the settings in `bench/peers.py` and the query in `bench/queries.py`, in turn with
`c671a7a`. Seed 31. Tidewater is **10.9 times** as fast; the must is 5.

| | Seconds | CPU seconds | Peak MiB a process |
|---|---|---|---|
| Spark | 167.0, 165.6, 170.5 | 1273, 1271, 1292 | 15905 |
| Tidewater | 14.03, 15.34, 13.93 | 81.1, 87.1, 81.7 | 54 |
| The floor | 2.93, 3.07, 3.06 | 22.6, 23.3, 23.7 | 652 |

### Compression

The rollup with `--compress true` and `false` in turn, on `a388734`. Seed 41, with floors of 3.29, 3.63, 3.31 and 3.43 s.

| | Seconds | CPU seconds | Bytes a row, by hop |
|---|---|---|---|
| Compressed, now the default | 14.55, 13.81, 14.58, 15.57 | 97.2, 91.8, 96.7, 101.7 | 17.38 + 1.97 |
| Not compressed | 15.66, 15.02, 16.43, 15.94 | 87.3, 82.0, 89.7, 87.7 | 21.10 + 2.11 |

### A slow sitting

`eeba883`, half an hour before the last sitting. During the rollup's rounds the VM's cores waited 166 s in all for the host's,
against 12 s in the last. The rollup took 5.6 floors, and was 2.0 times as fast as DuckDB and 8.0 times as fast as Spark's one run.

**One worker of 16 GiB** was timed only here. It took 9.4 to 11.7 s on 8 cores and 6.5 to 7.0 s on 32, so it is faster than 8
small workers were in any sitting.

| Case | Engine | Million rows | Seed | Seconds | CPU seconds | Peak MiB a process | Median MiB received | Busiest to median | Bytes a row, by hop | Input read again, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no-hub | now | 384 | 51 | 21.10, 16.83, 17.31 | 86.2, 87.4, 90.2 | 49 | 1088.0 | 1.09 | 21.10 + 2.15 | 0.0 |
| rollup | floor | 384 | 51 | 3.43, 4.59, 4.36 | 25.5, 32.8, 32.0 | 623 |  |  |  |  |
| rollup | duckdb | 384 | 51 | 37.30, 53.30, 48.30 | 290.0, 412.0, 378.0 | 18210 |  |  |  |  |
| rollup | baseline | 384 | 51 | 51.90, 38.90, 31.70 | 153.0, 152.0, 138.2 | 51 | 1063.0 | 1.00 | 21.20 + 2.03 | 0.0 |
| rollup | now | 384 | 51 | 24.60, 20.50, 19.22 | 111.8, 102.3, 100.9 | 48 | 1069.0 | 1.05 | 21.10 + 2.15 | 0.0 |
| rollup | spark | 384 | 51 | 197.40 | 1469.0 | 15882 |  |  |  |  |
| two-workers | now | 384 | 51 | 45.50, 41.80, 45.00 | 79.2, 73.3, 77.5 | 57 | 2425.0 | 1.02 | 12.05 + 1.19 | 0.0 |
| large-8 | now | 384 | 51 | 11.54, 11.69, 9.36 | 78.8, 78.1, 63.0 | 10718 | 0.0 |  |  | 0.0 |
| large-32 | now | 384 | 51 | 6.49, 6.92, 7.00 | 97.5, 101.6, 100.3 | 11957 | 0.0 |  |  | 0.0 |

### DuckDB at equal memory

With a limit of 512 MiB, on 96 million rows, seed 21. The last two are from a Xeon, with seed 23. It was not run on the rollup.

| Case | Seconds | Peak MiB |
|---|---|---|
| few-groups | 1.02, 1.08, 0.99 | 355 |
| several-distinct | out-of-memory, 28.50, out-of-memory | 656 |
| near-unique | 29.30, 29.20, 29.30 | 719 |
| tracking | 64.70, 63.10, 67.30 | 716 |
| hot-value | 38.60, 40.70, 39.90 | 703 |
| few-values | 20.60, 22.10, 20.20 | 697 |
| late-hub | 38.40, 35.90, 40.00 | 706 |
| hot-nulls | 30.10, 32.70, 32.50 | 695 |
| sorted | 20.10, 21.10, 18.17 | 742 |
| tpch-q1 | 1.06, 1.08, 1.19 | 935 |

## Many workers, since `7b3dd77`

These runs use 64 MiB workers with 48 million rows each. Every result's digest equalled the reference's. Spare memory was not locked
away. `bench/night.py` runs the pieces, and [nights.jsonl](nights.jsonl) has every run.

**50 one-core VMs,** with the two builds run alternately. Most cells are single runs, and not the worst of three.

| Night | `7b3dd77` | `a3f7a59` | Ratio |
|---|---|---|---|
| Clean | 30.8 s | 27.1, 26.8 s | 0.88 |
| One machine lost at about 30% | 33.8 s | 32.1 s | 0.95 |
| At about 60% | 35.0 s | 29.9 s | 0.86 |
| At about 85% | 33.8 s | 31.1 s | 0.92 |
| One link of 100 Mbit/s | | 31.9 s | |
| One disk of 15 MiB/s | | 27.5 s | |

The worst bad night is 0.92 of the old worst, which **misses the target of 0.75**. It is 5.2 s longer than a clean night, which **misses the
target of 3 s**. [An earlier build](redirecting-readers.md), on other VMs, lost 0.7 to 3.1 s. A slow link or disk cost no more
than the worst death. On 16 machines `7b3dd77` took 66 s and 34 s with those faults, against 26 s clean.

**Four-core VMs with four workers each,** at `bc5f0bd`, with two copies of the input. `7b3dd77` was not run beside these. Its times are from
earlier runs on the same kind of machine.

| Workers | Exchange | Seconds | Median transfer | `7b3dd77` |
|---|---|---|---|---|
| 52 | Direct | 26.0, 23.3, 24.0 | 736 to 768 KiB | 34.0, 29.5, 29.5 |
| 52, encrypted | Direct | 25.9 | 768 KiB | |
| 400 | Reduce-side merge | 34.7, 33.4 | 496 to 512 KiB | 54.4, 45.6, 43.7 |
| 400, one machine lost at 60% | Reduce-side merge | 32.8 | 496 KiB | 49.6 |
| 400 | Direct, with prefetching | 175 | 240 KiB | |

Eight times the workers take 1.34 times as long, worst against worst, which **misses the target of 1.25**. The last row was the planner's own
choice for the first job, and it dropped two healthy workers. `a3f7a59` [rules that plan out](prefetching.md#on-separate-machines-it-lost),
but has not been run on 400 workers. The projection to 40 TB below has not been refitted.

## Many workers

This section describes `7b3dd77` and earlier builds.

On 100 separate one-core machines of 64 MiB each, 4.8 billion scans (138 GB) take **27.3 s on a clean night, and at worst
32.7 s when one machine in the hundred is lost.** The audited commit, on 99, took 27.7 and 32.4 s.
**800 separate machines could not be had,** so every figure for 800
workers comes from one machine, and the time for 40 TB is a projection.

![Time against machines, time against fan-in, and the stages of a clean night and a bad one](nights.svg)

`bench/night.py` runs the pieces, [nights.jsonl](nights.jsonl) has every run on separate machines, and `bench/plots.py`
draws them. Each result's digest equalled the reference's. The machines are VMs whose spare memory was locked away. Their
network costs about 8 ns of the one core for each byte, and their speed drifts by a tenth from one sitting to the next.
A lost worker is frozen, and its folder removed.

### The targets

| Measure | Must | Aim | 100 machines, measured | 800 workers on one machine, measured | Verdict |
|---|---|---|---|---|---|
| Worst bad night, 1% lost | 1.15 clean + 5 s | 1.05 + 3 s | 32.7 s, against 36.4 and 31.6 | 13.1 s, against 18.6 and 15.4 | Must met. **Aim missed** on 100 |
| Input read again | 3% | 1.2% | 1.17%; on a grid 1.92% | 1.12% | Must met. **Aim missed** once, on the grid |
| Time at 800 against 100 | 1.5 | 1.1 | Two levels take 1.52 times as long as one | | **Not measured, and likely missed** |
| Pairs that exchange data | 64,000 | | 9,702 | 46,680 | Met |
| Median transfer | 256 KiB | 1 MiB | 704 KiB | 272 KiB | Must met, **aim missed** |
| Busiest against median | 1.5 | 1.1 | 1.34 | 1.45 to 1.80 | Must met on 100, **missed on one machine** |
| Leader, 1,000 workers and 320,000 splits | The cap, half a core | | | 38 MiB; 0.30 of a core at a 40 TB job's pace | Met. Flat out it takes 0.83 |
| 1,000 workers, start to ready | 60 s | 10 s | | 1.5 s | Met, on one machine |

- **800 against 100.** 800 workers may not all talk to each other, so they need two levels where 100 need one, and on these
  machines the second costs half as much again. It would be much less on a network that does not take the core's time.
- **The busiest worker** of 800 on one machine gets only 29 MiB, a few ranges, so one more range shows.
- **The bad night's 4 to 5 s** are a second to suspect, a second for the partners to map again, the tasks that were
  cancelled, and after a late loss one more round of reduces.

### Nights on separate machines

48 million rows a worker, which is 21 times its cap. Seconds, from outside the client. Only the last row's runs were
compressed, as is now the default. On these machines that [makes no difference](compression.md).

| Machines | Commit | Levels | Clean | One lost, at seconds into the job | Peak MiB |
|---|---|---|---|---|---|
| 8 | `dcb2dc7` | **1, as planned** | 23.8, 22.9, 22.8 | | 51.2 |
| | | 2 | 37.2, 37.1, 36.8 | | |
| | | 3 | 40.0, 39.1. A third is left out, as its disks were limited by mistake | | |
| 16 | `dcb2dc7` | **1** | 24.6, 25.2, 24.9 | | 51.4 |
| 61 | `dcb2dc7` | **1** | 28.6, 28.2, 27.9 | | 52.0 |
| 100 | `279c337` | **1** | 27.3, 27.5, 27.1 | 30.9 at 8; 31.3 at 16; 32.7 at 24; the leader, 29.9 at 16 | 57.5 |
| | | 2 | 38.4, 41.4, 41.6 | 40.4 at 12; 42.5 at 24; 44.0 at 35 | |
| 99 | `74383c9`, compressed | **1** | 28.3, 27.8, 27.4, 28.4, 27.6, 27.5 | 31.5 at 9; 31.4 at 17; 32.4 at 25 | 54.1 |

**Small jobs** arrived five times a second beside the rollup on 100 machines. Alone, one takes 0.2 to 0.3 s. Their median
was 1.4 s and their slowest 1% 6.3 s, and with a machine lost 2.0 and 5.6 s. They wait for tasks of about 2 s to end, and
not for the rollup, which took 30.7 and 36.2 s. A worker reached 60.6 MiB then, and `dcb2dc7` left 3 MiB more slack.

**Encryption** cost 5% on nine machines: 11.8, 11.7, 12.4 and 12.5 s, against 10.8, 11.6, 12.2 and 11.4.

### The choices

61 machines, 12 million rows each. [The journal](many-machines.md) says what they taught.

| Exchange | Seconds, `f612d7b` | Pairs | Median transfer | With a 20 ms round trip, `463143e` | With 1,000 disk operations a second, `463143e` |
|---|---|---|---|---|---|
| Naive: a request for each run and range | 83.7, 71.7 | 3,660 | 17 KiB | 75.2 | 42.2 |
| **Direct, merged for each worker: the planner's choice** | **8.8, 9.2** | 3,660 | 400 KiB | **11.1, 11.6, 11.3** | 15.7, 16.1 |
| Two levels, fan-in 31 | 12.1, 10.4 | 2,488 | 928 KiB | | |
| Two levels, fan-in 16 | 12.2, 10.4 | 1,228 | 928 KiB | | |
| Two levels, fan-in 10 | 10.3, 9.9 | 1,011 | 736 KiB | 15.5, 13.9 | **10.0, 9.8** |
| Three levels, fan-in 4 | 14.0, 12.7 | 823 | 1.3 MiB | 19.8, 17.9 | 13.4, 12.9 |
| Six levels, fan-in 2 | 23.2, 18.4 | 550 | 1.4 MiB | | |
| Direct, with a second copy of every run | 12.0, 11.3 | | | | |
| Direct, pairs routed by key and value | 19.8, 18.4 | | | | |
| Direct, pairs routed by key: no hot key is split | 38.0, once | | | | |

The planner's choice was the best setting tried at 8 and at 100 machines, and level with the best at 800 workers on one.
**It does not know a disk's limits:** with 1,000 operations a second, `--levels 2` beats it by 1.6 times.

### 800 and 1,000 workers on one machine

32 cores, `a388734`, 480 million rows, folders in memory. The first run of a cluster was always its slowest.

| | Seconds | Pairs | Median transfer |
|---|---|---|---|
| **Two levels, fan-in 33: the planner's choice** | 14.7, 11.7, 11.8 | 44,400 | 272 KiB |
| Fan-in 20; fan-in 40 | 12.7, 11.5; 12.3, 11.9 | 46,300 | 176; 232 KiB |
| Three levels | 13.7, 13.7 | 22,400 | 832 KiB |
| One level | 69.5, 63.3, 63.0 | 637,602 | 11 KiB |
| The planner's choice, with 8 lost at 30%, 60% and 90% | 13.1, 12.1, 12.8 | 46,680 | 272 KiB |

[The journal](a-thousand-workers.md) has 1,000 workers losing ten, and the leader at 320,000 splits.

### 40 TB, projected

On 800 workers of 4 cores and 16 GB, with disks of 500 MB/s and 10 Gbit/s, `bench/projection.py` gives **7 min 20 s for a
clean night and 7 min 55 s for a bad one.** The aim was under ten minutes. The disk limits the first two thirds, and the
cores the rest.

The model was fitted to two runs on nine one-core machines of 1,700 MiB, with three times as much input as memory, as
Larkspur has. Its errors on runs that it was not fitted to:

| Run | Measured | Model | Error |
|---|---|---|---|
| Nine of 1,700 MiB, disks at 80 MiB/s, one level | 149.2 s | 155.6 | +4% |
| Nine of 1,133 MiB, the same disks, two levels | 175.4 s | 152.9 | −13% |
| The same, not compressed | 204.6 s | 171.5 | −16% |
| The same, compressed, with one of the nine lost | 205.1 s | 183.5 | −11% |
| 8 machines of 64 MiB, one level; two | 22.9; 37.1 s | 20.7; 29.0 | −10%; −22% |
| 100 machines of 64 MiB, one level; two | 27.3; 41.4 s | 21.7; 33.6 | −21%; −19% |
| The same, the worst bad night | 32.7; 44.0 s | 24.2; 36.1 | −26%; −18% |

It mostly errs low, above all on small workers, whose extra pass and small transfers it leaves out. With its worst error on
large workers the bad night would take 9 min 27 s, and with its worst of all 10 min 42 s. Nothing was measured with four cores to a separate machine, or on more than 100 of them.

## The figures of 0.3.0

The main workload is [the rollup](../tools/datagen/src/rollup.sql): three grouping sets and an exact distinct count
over generated parcel scans, in which one depot has 30% of the rows. Times run from submitting to saved output.

Figures are for development builds of 0.3.0, unless a section says otherwise. They come from shared VMs whose speed
varies, so do not compare figures from different tables. Answers were checked against DuckDB or a reference computation.
Missed targets are in bold. Release 0.3.1 only fixes bugs, and [the journal](cost-of-the-fixes.md#the-fixes-since-030)
has what that costs.

These commands compare two binaries alternately, and make their own data. Each has a `--help`.

| Command | What it shows |
|---|---|
| `bench/regressions.py OLD NEW --folder FOLDER` | Which of about 200 cases are over 10% slower. It does not cover Iceberg |
| `bench/every_shape.py OLD NEW --folder FOLDER` | Processor time and shuffled bytes a row for six shapes of the rollup, beside DuckDB |
| `bench/rented.py OLD NEW --folder FOLDER` | Each stage's share of the link, the disk and the cores, on throttled machines that read from S3. `--time-line` draws them. It needs root |

### The rollup on one machine

The builds took turns on an idle AMD EPYC VM of 32 cores, three times each, with workers of 64 MiB. A lost worker goes
silent and loses its disk. Ratios compare medians, and [the journal](release-timings-0.3.md) has every run.

| Cluster | Fault | 0.3.0, seconds | 0.2.1, seconds | Ratio | Target |
|---|---|---|---|---|---|
| 48 slowed workers with links of 10 MB/s, 144 million rows in memory | None | 12.5 to 12.9 | 16.9 to 20.5 | 0.66 | |
| | One lost at 30% | 13.9 to 16.4 | 23.7 to 26.4 | 0.60 | 0.6 |
| | One lost at 60% | 13.4 to 16.2 | 24.6 to 26.7 | 0.51 | 0.6 |
| | One lost at 90% | 12.9 to 14.8 | 30.0 (two runs ended before the fault) | 0.44 | 0.6 |
| 8 workers on 8 cores, 384 million rows (11 GB) from a cold disk | None | 12.0 to 12.9 | 11.8 to 12.7 | **1.05** | 0.7 |
| | One lost at 60% | 14.8 to 18.6 | 14.3 to 18.7 | **1.02** | 0.6 |

Much of the gain on slow links comes from a better choice of plan. With one plan forced on both, an earlier build's
worst night took **0.78** of 0.2.1's time.

These ran on the second cluster's machine, cores and rows:

| Engine | Seconds | Peak memory |
|---|---|---|
| Tidewater's first working commit, `1f456c8` | 25.0 to 25.9, and 33.2 to 34.7 with the loss | 54 MiB a worker |
| DuckDB 2.0 | 35.9 to 38.2 | 18 GiB |
| Spark 4.3, tuned, one run | 172 | 15 GiB |

The scripts that timed Tidewater are not in this repository, but `cargo xtask bench --only main` runs the second
cluster, and the other engines.

The next cases alternated release builds on other idle VMs, and compare medians. The last two kept their data in memory.

| Other cases on 8 cores | 0.3.0, seconds | Result | Target |
|---|---|---|---|
| One worker of 16 GiB | 7.4 to 7.8 | **0.97** of 0.2.1's time | 0.7 |
| Two of 1,800 MiB, with disks of 500 MB/s | 16.9 to 17.1 | **1.53** times the input's read | 1.15 |
| 48 million realistic scans | 2.9 to 3.7 | **0.75** of 0.2.1's time, **0.63** of DuckDB's | 0.7, 0.33 |
| 144 million rows, with disks for 30% of the shuffle | 11.0 to 11.1 | 2.6 times the usual time | 3, for 25% |

Of the benchmark's 19 other workloads, none has a higher median than in 0.2.1. **Four take 1.3 to 1.7 times DuckDB's
time:** few groups, a pivot, a narrow time filter, and the most frequent strings. `cargo xtask bench` runs them all.

### The rollup on separate machines

`bench/night.py` ran these on four-core VMs, with the input stored in the cluster. In each cluster both releases used
the same machines, one release after the other. Each figure is one run.

| Cluster | Fault | 0.3.0, seconds | 0.2.1, seconds |
|---|---|---|---|
| 800 workers of 64 MiB on 200 machines, 38.4 billion rows (1.1 TB) | None | **54.7** | 54.7 |
| | Two machines lost at 60% | **54.2** | 65.6 |
| | Two machines lost at 80% | **55.4** | Not run |
| | The leader's machine lost at 60% | **68.2** | Not run |
| 188 workers of 64 MiB on 47 machines, 9 billion rows | None | 35.2 | 35.3 |
| | One machine lost, at the worst time tried | **40.1** | 43.9 |
| 47 workers of 1,800 MiB with disks of 125 MiB/s, 9 billion rows | None | 68.8 | 66.8 |
| | One machine lost at 85% | 72.9 | 75.6 |

The targets were 30 s on 800 workers, and 2 s more for a loss on 188.

#### The planner's estimates

`EXPLAIN` expected 30.5, 25.6 and 65.3 s for these three clusters, which is 44%, 27% and 5% too low. It is closest where
the disks are the limit. Before 0.2.0, its network and spilled bytes were 6% to 13% too high.

**These are projections, and nothing of their size has been run.** They assume machines of four cores and 16 GB, with
disks of 500 MB/s that hold the input, and links of 10 Gbit/s.

| The rollup | `EXPLAIN`, minutes | Corrected by its least and its worst error |
|---|---|---|
| 40 TB on 800 machines | 4.3 | 4.5 to 7.7 |
| 100 TB on 200 machines | 36 | 38 to 65 |

A late loss should add about 6%. With the 100 TB in S3, writing and reading the shuffle alone takes 22 minutes, so the
target of 25 would need an error near the least.

### Spot machines and S3

`bench/spot.py FOLDER --rows 160000000` runs the rollup from a simulated S3 on 16 workers, while some vanish and are
replaced. These runs were on a busy machine of 32 cores.

| Event | Time over that of an undisturbed run | Target |
|---|---|---|
| 30% vanish, including the leader, and then one more (five seeds) | 1.63 to **2.21** | 1.5 |
| 60% vanish at once, all elastic | 1.64 | 2.2 |
| 30% vanish after notice | 1.19 | 1.3 |
| 4 workers grow to 16 | 0.48 | 0.6 |

On 16 separate machines, the first row's ratio was 1.21 to 1.42. The vanishing workers were members, and **a saved table
is lost if all three holders of a file vanish within a few seconds.** Make spot machines
[elastic](../docs/operations/elastic.md).

With one of 20 workers restarting every second, the rollup took 1.6 to 1.9 times as long. **If each restart also lost
its disk, two runs of three did not end in the time allowed.**

`cargo xtask bench --only s3` uses a store with 30 ms of latency and 90 MB/s for each connection. On six workers of
64 MiB, 160 million rows took **10.4 s** from and to that store, against 6.6 s on local files.

`cargo bench -p tidewater-scheduler --bench full_size -- spot:0.1 churn:0.3` drives the real scheduler through the plan of the
100 TB night, on 200 modelled workers whose task times are assumed. The spot night takes 1.25 times a clean one. Replacing 30% of the
fleet in each night's time takes about 1.8 times, and 60% takes 2.4.

### A whole night

`bench/steps.py BINARY --folder FOLDER --spark` runs [15 steps of a nightly pipeline](../bench/steps.sql) on
48 million rows. Each engine ran them once, on the same six cores of an idle VM. Tidewater had six workers of 256 MiB,
and DuckDB had 8 GiB.

| Tidewater's time over | Geometric mean | Target | Worst step |
|---|---|---|---|
| DuckDB 2.0's | 0.62 | 1 | 2.7 |
| Spark 4.3's | 0.15 | 0.2 | 0.42 |

DuckDB is faster on four steps. Without the running total, on which it is 52 times slower, the mean is 0.79. The ordered
`string_agg` takes **15** times as long as on a tenth of the rows, where the target was 12.

### Other queries

Tidewater and DuckDB 2.0 took turns on the same cores of a busy machine. DuckDB had no memory limit, and the data fits
in memory. Each ratio is the geometric mean of Tidewater's times over DuckDB's.

| Suite | Script | Data | Workers | Ratio |
|---|---|---|---|---|
| ClickBench, 43 queries | `bench/standard.py` | 100 million rows | One of 16 GiB | 0.98, and 2.1 at worst |
| h2o group-by, 10 queries | `bench/standard.py` | 30 million rows | One of 16 GiB | **1.38**, and 3.9 at worst |
| TPC-H, 22 queries | `bench/tpc.py` | Scale 5 | Six of 256 MiB | **1.8** |
| TPC-DS, 99 queries | `bench/tpc.py` | Scale 5 | Six of 256 MiB | **2.4** |

ClickBench and h2o are the best of up to three runs on 8 cores, and the others are single runs. All rows are generated
and no run is audited, so do not compare these with published results. TPC-DS query 49 matches only after rounding
DuckDB's floats, which miss an exact tie. About 0.15 s of each query is spent outside its job.

### Changing tables

`bench/changes.py` changes a table of 20 million rows (1 GB) on 8 cores, with four workers of 512 MiB. These are single
runs, in seconds. The target was twice the time of DuckDB, which changes its own database file in place.

| | Create | Merge 1 MB | Delete a customer | Overwrite a day |
|---|---|---|---|---|
| Tidewater, Delta | 3.32 | **1.07** | **0.99** | 1.09 |
| Spark, Delta | 39.63 | 14.91 | 10.58 | 5.07 |
| DuckDB | 5.99 | 0.17 | 0.02 | 1.55 |

### Sharing a cluster

`bench/sharing.py NEW OLD --folder FOLDER --rows 60000000` runs the rollup and Flight SQL clients on six workers of
256 MiB. These are single runs on a busy machine.

| Case | 0.3.0 | 0.2.1 | Target |
|---|---|---|---|
| The rollup beside 200 clients, over its time alone | 1.39 and 1.50 | 20.4 | 1.5 |
| Queries a second, each of 200,000 rows, with `--cores 4` | **90** | 24 | 240 |
| The 99th percentile of 20 clients' queries, beside a rollup that loses a worker | 1.44 s | 1.06 s | 2 s |

### The Spark plug-in

`bench/spark_plugin.py` times the rollup of 384 million rows from PySpark, in seconds. **These figures are for release
0.2, and have not been repeated.**

| Machines | Engine | First query | Later queries | Losing a machine |
|---|---|---|---|---|
| Eight of 4 cores | Spark 4.3, tuned | 86 to 88 | 68 to 71 | 108 to 110 |
| | With the plug-in | 14.8 to 18.1 | 6.8 to 8.8 | 12.6 to 15.8 |
| One of 8 cores | Spark 4.3, tuned | 202 to 209 | 210 to 214 | |
| | With the plug-in | 18.2 to 18.8 | 12.8 to 15.2 | |
