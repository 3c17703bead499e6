# How far to trust a Parquet file

**The problem.** Two public test files gave wrong answers and no error. In DuckDB's `h2oai_group_small.parquet`, `id1 IS NULL`
found 0 of 472 rows, because the footer's null count is 0. In Arrow's `ARROW-17100.parquet`, compressed pages are marked as
uncompressed. Our tests had only read what current writers produce, and the fuzzer only asked that nothing panics.

## Statistics

| Option | Outcome |
|---|---|
| Extend the denylist of writers | Rejected. One search of issue trackers found false bounds or null counts from Arrow C++, arrow-rs, arrow2, Polars, ClickHouse and hyparquet, and DuckDB's test data has some from Parquet.Net. Polars does not even state its version |
| Check statistics against the rows | Not built. It can only check row groups that are read, and the harm is in those that are not |
| Never use null counts | Rejected. It fixes one file, and leaves false bounds |
| **An allowlist of writers, versions and column types** | Chosen. A writer that is missing from it costs time, and not a wrong answer |

The list is in [`created_by.rs`](../crates/data/parquet/src/reader/created_by.rs). It is applied to each column, so a file from pyarrow 10
still prunes by its numbers and times. Bounds of variable-length decimals are never used, since arrow-rs still gets them wrong.
The differential test of pruning prunes row groups in 180 of its 300 cases, against 181 when it was written.

A listed writer may have a fault that nobody has found. That stays an assumption in [the promises](../docs/reference/promises.md).

## INT96

INT96 has both nanoseconds and any year, and no 64-bit timestamp has both. The type must be chosen from the footer.

| Option | Outcome |
|---|---|
| Nanoseconds | Rejected. They end in 2262, and Spark tables often hold the years 1 and 9999 |
| Microseconds for Spark's files and nanoseconds for others | Rejected. Hive and pyarrow write far dates too, and one folder can mix writers |
| **Microseconds, refusing a value with finer digits** | Chosen. The message says to write `TIMESTAMP(NANOS)`, which is read exactly |

The same rule now covers every conversion: 8-bit and 16-bit integers, decimals wider than 16 bytes, and decimals beyond their
precision. The last refuses one column of DuckDB's test data, `pandas_decimal.parquet`, which DuckDB and pyarrow read.

## Comparing with other readers

We ran 763 files from apache/parquet-testing, apache/arrow-testing and DuckDB's test data, many of them corrupt on purpose.

| Reference | Result after the fixes |
|---|---|
| The `parquet` crate, column by column | Every column that both accept is equal, 2,145 in all, except in `ARROW-17100.parquet`, which the crate misreads. Pruning lost rows in one file: a fuzzer's mutant in arrow-testing, `crash-61d6204d...`, whose values lie outside its own bounds |
| pyarrow, through real workers | Of the 533 files that pyarrow reads and that have at most 300,000 rows and a flat column, 522 are equal and we refuse 10. In `int96_from_spark.parquet` pyarrow overflows on the year 290000, and we give the documented value |

The comparison also found that an encrypted column under a plaintext footer could be decoded as if it were not encrypted.

The differential fuzz target `parquet` found the INT96 truncation within a second. After the fixes it found nothing in 104,000
blind mutations, nor in 92,000 inputs guided by coverage (five minutes on four loaded cores, 21,064 edges). That is a short run.
Its pages are small, so it does not reach the streaming LZ4 decoder, which has property tests of its own.

**A wrong guess:** that the `parquet` crate was reference enough. Before the fix both readers gave the same garbage for
`ARROW-17100.parquet`, and only pyarrow disagreed.

## Chunks that are out of order

A lane only reads forward, so each column's chunks were sorted by offset. If two columns had different orders, values from different
rows were put together. Refusing such files would have been simpler, but they are valid. A slice is now read in the footer's order, and
its columns are opened again wherever one would have to move backwards.
