# Schemas that change

**The problem.** One extra column in one file failed every query on the table, even a query that did not use it. Real tables gain
columns and widen types over the years. The old check also read the footer of every file that a query kept, before the job. At 30 ms
a request and 16 threads, that would be half an hour for a million objects.

## Which footers to read

| Option | |
|---|---|
| The first file's, as Spark does by default | A column that was added later would not exist |
| All of them, as `mergeSchema` and `union_by_name` do | Too slow for a large table in S3 |
| Those that the filter keeps, planning again if they differ | Not built. The types would depend on the filter, `DESCRIBE` would disagree with a query, and a statement with several tables would need a loop around all of its planning |
| **All of up to 10,000 files or 512 objects, and otherwise an even sample** | Chosen |

The sample includes the last name, which in a table partitioned by date has the newest schema. The two limits are judgements, and
were not measured in S3. Workers do not trust the sample: each converts its own file to the table's types, or fails.

**What it cost.** A query that prunes most partitions used to open only the first file of the others. It now reads up to 512 of their
footers. A damaged file in a pruned partition still fails no query, because its error is kept until a query needs that file.

**What is still missed.** A column that only unsampled files have is unknown, and a conflict in such a file names only that file.
`schema_files=all` removes both.

## Widening

The first plan was a table of conversions that can never lose anything. It left out the commonest case: pandas writes an integer
column as DOUBLE in any file in which it has a NULL. So the rule is on values instead. Each batch is cast to the table's type and
back, and the scan fails if it differs. That costs two casts, only for files whose type is not the table's. It also lets a sampled
schema be narrower than some file, as long as the values fit.

Names match in any case, as in Spark. Otherwise `City` in old files and `city` in new ones would be two columns, each half NULL, with
no error. For the same reason, a file with no column in common with the others is refused, and not read as rows of NULLs.

## Struct fields

A field is a flat column named `address.city`, so nothing above the scan knows about structs. The reader needed only definition
levels that are wider than one bit. Top-level columns keep the old one-bit path.

## Speed

This work also split the reader into the `fileio` and `parquet` crates, which could have cost inlining. With the `scan` example on
24 million scans in memory, the median of seven alternated runs on a loaded machine was 21.2 ns a row both before and after. For
3 million of them as CSV it was 417 ns before and 419 after.

## The exact rules

The manual of 0.4.0 leaves out these details.

If a subquery over a sampled table takes a name from the enclosing query, the client reads every footer to see that no file has that column.
