# A saved duration came back as a BIGINT of microseconds

Bug 12 of the audit of `bdc434ae`.

**How it showed.** A table whose rows passed through the client, as in the compaction that docs/sql.md advises, had 86400000000 in place of one day.
So did a folder from `--output` that was read again.

**Cause.** Parquet stores a duration as a plain INT64, and marks it only in the Arrow schema in the footer. The schema of a set of files was inferred
without that, and the client saves rows by way of a file.

**Fix.** Inference takes durations from the Arrow schema, in files that our writer may have written. Scans are unchanged, so tables that already have
a BIGINT are read as before. An insert converts a difference of dates or an interval to a column of durations.

**Test.** `tables` in `crates/programs/cli/tests/slt`.

**Cost.** Inferring a schema reads the whole footer, and not just its start, of each sampled file from Arrow's Rust library that has a BIGINT column.
A query that used such a duration as a number must now state `types=COLUMN:BIGINT`. If 0.2.0 turned a table's column of durations into a BIGINT
and then inserted into it, its files have both types. Reading its export from `table get` now fails with "the files' schemas disagree", and the
same option, such as `#types=w:BIGINT`, reads it.
