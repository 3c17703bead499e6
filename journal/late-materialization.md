# A narrow filter that statistics cannot prune

**The problem.** Spark writes no usable statistics for INT96 timestamps. A filter that kept 1% of 50 million rows still decompressed
and decoded every column, UUIDs included, and took 9.3 CPU seconds against DuckDB's 2.4.

| Option | Outcome |
|---|---|
| Prune by the first and last time in a row group | Not exact: nothing says that the rows are sorted |
| Pass a selection of rows to every decoder | On paper: each encoding needs a second loop, and a page with one wanted row is still decompressed |
| **Skip whole batches, lazily** | Chosen: 2.4 CPU seconds, and 1.7 with [faster decoding](decoding-spark-files.md) |

The scan decodes the filter's columns and asks whether any row passes. If none does, each other column only adds to a count of rows
to skip. When a row is wanted at last, the count passes over whole chunks by the footer and whole pages by their headers. Bytes that
have not been requested by then are not read. From S3, pieces that were already being fetched still are.

A batch that passes is filtered again by the task. So the scan is given the filter only after a batch in which nothing passed, and
a filter that keeps rows everywhere costs nothing more than before. It also gains nothing, however few rows it keeps.
