# A benchmark that is fair to the peers

`cargo xtask bench` has to produce figures that someone who prefers DuckDB or Spark would accept.

## The same job

Every engine gets the same cores, starts with the input out of the page cache, and is timed until its result is
fsynced as Parquet. Starting the engine is not timed. Two differences remain, both against Tidewater: it saves three
copies where the peers write one, and only its workers are in cgroups that count page cache.

"Equal memory" for DuckDB is `memory_limit = 512MiB` with spilling allowed, and all 8 threads. That limits its buffers,
not its process, which reached 681 MiB on 32 million rows. At that size it finished all ten workloads.

A figure is Tidewater's worst run over the peer's median. Worst over worst would let a peer's slow run improve it.

The rollup has 384 million rows and the ten other workloads a quarter of that, to keep a sitting short. That is only
about five times the workers' memory, and `--workload-rows` raises it.

## Tuning Spark

Spark 4.3.0, `local[8]`, a 24 GB heap, 32 million rows, one run of each. The machine was busy with other work, so the
CPU seconds chose, and differences under a tenth mean little. "GC" is the parallel collector with a fixed heap and
huge pages.

| Form of the query | Settings | Seconds | CPU seconds |
|---|---|---|---|
| As written | GC | 112.7 | 670 |
| Three queries in a union | default | 41.5 | 285 |
| The same, twice | GC | 41.0, 38.2 | 284, 262 |
| Three queries over a cached copy, partitioned by shipment | GC | 63.1 | 287 |
| Three queries, each partitioned by shipment first | default | 31.2 | 207 |
| The same, twice | GC | 33.0, 32.6 | 225, 217 |
| The same | GC, 32 partitions | 34.9 | 193 |
| The same | and no shuffle compression or checksums, 1 MiB buffers | 29.4 | 178 |
| The same | GC, 32 partitions, 16 GB off the heap | 28.5 | 192 |
| The same | GC, 32 partitions, no two-level hash map | 39.6 | 204 |
| As written, partitioned by shipment first | GC | 30.7 | 199 |
| The same, from a cold cache, with all the settings that helped | | 39.4 | 181 |

The guess was that three queries would be Spark's best form, as they are DuckDB's, and that the collector would matter.
The collector made no measurable difference; it is kept for the larger heap of the full size. What mattered was a hint
that gives Spark Tidewater's own plan, one shuffle by shipment: it made the query as written over three times cheaper.

**That form failed at full size,** probably for want of disk. Its plan shows why it needs so much: Spark forgets how rows are partitioned when it expands
them for the grouping sets, and shuffles them all again. Three queries keep the partitioning, but each shuffles its own
columns. If all three are made to name the same columns, Spark shares one shuffle among them, of 76 bytes a row.

So it was tuned again on 96 million rows, on a quiet machine of 32 cores, four runs at a time on 8 cores each, with 11 GB
of heap and as much off it. The first four ran together and then the last four, so compare within those.

| Form of the query | Shuffle compression | Partitions | Seconds | CPU seconds |
|---|---|---|---|---|
| As written, partitioned by shipment first | LZ4 | 48 | 83.7 | 589 |
| Three queries, each partitioned by shipment | LZ4 | 48 | 82.1 | 582 |
| Three queries that share one shuffle | LZ4 | 48 | 75.8 | 536 |
| The same | none | 48 | 74.8 | 522 |
| The same | zstd | 48 | 71.7 | 508 |
| The same | none | 128 | 67.4 | 475 |
| **The same** | **none** | **16** | **64.8** | **457** |
| Three queries, each partitioned by shipment | none | 48 | 67.0 | 493 |

The best, with four times the partitions for four times the rows, is what `bench/peers.py` runs. On 384 million rows and
8 cores, alone, with 31 GB of heap and as much off it, in turn with Tidewater at `c671a7a`, every answer exact:

| | Seconds | CPU seconds | Peak memory |
|---|---|---|---|
| Spark 4.3.0 | 167.0, 165.6, 170.5 | 1,273, 1,271, 1,292 | 15.5 GiB |
| Tidewater | 14.0, 15.3, 13.9 | 81, 87, 82 | 8 times 54 MiB |

Tidewater's worst run is 10.9 times as fast as Spark's median. The target of 5 is met, and the aim of 20 is missed.

## Checking

Results are compared with DuckDB's as multisets, so the order of TPC-H Q1's four rows is not checked here. Its averages
are compared to 12 digits, since the two engines round differently. Everything else must be equal, and a float in place
of an exact number is wrong. By hand, the check refused a duplicated row, an extra row, a sum off by a cent, a float for
a decimal and an average off in its tenth digit.

A bad night that ends before its worker is lost proves nothing. It is recorded as such, and made again with the loss
timed from that faster run. No other run is ever repeated or dropped.
