# Pruning without a second set of rules

**The problem.** A row group that is skipped by mistake gives a wrong total and no error. The coverage check cannot see it, since
every attempt skips the same one.

| Option | Why not |
|---|---|
| DataFusion's `PruningPredicate` | Another crate's code in every worker, and it would not see through the wrappers that give floats their SQL order |
| Compare statistics with constants by hand | Each coercion, of decimals to floats or dates to timestamps, would be written twice and must agree to the bit |
| **Run the filter's own conditions on the bounds** | Chosen |

A column's bounds, with a NULL if it may have one, are a batch of up to three rows. `x > 5` holds for some row only if it holds for
one of those, and the same is true through any cast that keeps order. `=` is `<=` and `>=`. A column with one value is a batch of one
row, on which any condition is exact, so Hive's folders need no code of their own, and `year(day) = 2027` prunes.

**Where.** Files are pruned in the client, before their footers are read, so a night's job over years of folders opens a night's
files, and the first one for its columns. Row groups are pruned on the workers, which read the footers anyway. A plan then lists no
row groups, and a cluster's tables are pruned as well. The price is that `EXPLAIN` cannot count row groups. `EXPLAIN ANALYZE` does.

**What is believed** is listed in [`statistics.rs`](../crates/data/parquet/src/reader/statistics.rs). The footer names its sort order and
its writer only after the row groups, and is read as a stream. So a scan prunes on trust, and in the rare case that the end
disappoints, reads the footer again and prunes only by the columns that [can be trusted](trusting-parquet-files.md).

**Typing folders.** CSV's rules would have been the least code, but they make `country=NO` false, and `version=1.10` equal to
`version=1.1`. Spark's make `007` seven. A folder's value is typed only where that loses nothing.

**`table put`** copied whole Parquet files byte for byte, which would have dropped the folders' columns without a word. A manifest
could have carried a value for each file, but then every reader of a table would need to know. Such files are written anew, and the
columns' statistics then prune in place of the folders.

**The check.** The differential test's tables have few row groups, so a second one has sorted columns, row groups of 1 to 16 rows and
constants taken from the data. It fails if too little was pruned. Of its 300 cases, 181 pruned row groups and 31 pruned files.
Another 4,500, run once, found nothing. Footers that lie, in five ways, have a test of their own.

## Spark's timestamps

Two things would have been wrong for a reader in Spark.

- INT96 was read as a time with no zone, as DuckDB and pyarrow read it. Spark means an instant, and would have taken the result for
  local time. The file does not say which it is, and other writers mean the other. The root of Spark's schema is always
  `spark_schema`, so that decides. The test's session is in New York.
- Functions such as `date_trunc` of a date gave nanoseconds, and Spark 4.3 refused the whole file. The test found that. A timestamp
  that is made from no nanoseconds is now in microseconds.
