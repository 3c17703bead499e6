# A wildcard silently left out the columns that only unsampled files or rows have

Found while checking the fixes for 0.2.1.

**How it showed.** `SELECT DISTINCT *` merged rows that differ in a late JSON key, and `table put` or `CREATE TABLE AS SELECT *` stored a copy without
it, with exit code 0.

**Cause.** The schema comes from a sample, and scans ignored any column that they were not asked for.

**Fix.** A statement with a wildcard is planned a second time, with one more column in each sampled table. If that column is read, or makes the statement
invalid, or if the statement has a natural join, the plan lists the table's columns. The first fix only counted the columns that a scan read, and so failed
`SELECT * FROM (SELECT k, sum(n) FROM t GROUP BY k)` if those were all that the sample had. A
file with another column, or a JSON line with a value under another key, then fails the job, and the message says which option adds the column.
Reading every footer or line in the client was rejected, because that cannot be done for a large table. A query that names such a column was always
refused.

The second fix looked for that column in the optimized physical plan. That plan hides the scans of a nested loop (bug 201), and lacks those behind a condition such as
`(SELECT max(n) FROM t) > 0`, which is NULL until the subquery has run. Both still lost the column. The scans are now taken from the logical plan and its
loops, after only those rules that drop unused columns.

**Test.** `a_wildcard_does_not_leave_out_a_column_that_the_schema_lacks` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** Those statements now need `schema_files=all` or `types`, and a statement with `*` over a sampled table is planned twice. `SELECT n FROM (SELECT * FROM t ORDER BY m LIMIT 2)`
needs them too, because rows that tie are ordered by all their columns, so any column can decide which two are kept. No format
changes: the list is an entry of the plan's column mapping under a reserved name, which workers of 0.2.0 ignore.
