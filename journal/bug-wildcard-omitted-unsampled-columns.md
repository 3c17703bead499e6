# A wildcard silently left out the columns that only unsampled files or rows have

Found while checking the fixes for 0.2.1.

**How it showed.** `SELECT DISTINCT *` merged rows that differ in a late JSON key, and `table put` or `CREATE TABLE AS SELECT *` stored a copy without
it, with exit code 0.

**Cause.** The schema comes from a sample, and scans ignored any column that they were not asked for.

**Fix.** If a statement has a wildcard or a natural join, and a scan reads all the columns that it stands for, the plan lists the table's columns. A
file with another column, or a JSON line with a value under another key, then fails the job, and the message says which option adds the column.
Reading every footer or line in the client was rejected, because that cannot be done for a large table. A query that names such a column was always
refused.

**Test.** `a_wildcard_does_not_leave_out_a_column_that_the_schema_lacks` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** Those statements now need `schema_files=all` or `types`, and so does one that has a `*` somewhere and names every sampled column. No format
changes: the list is an entry of the plan's column mapping under a reserved name, which workers of 0.2.0 ignore.
