# The negation of a key with IN or EXISTS was not read from that key

Bug 405, found by comparing statements with Spark and DuckDB.

**How it showed.** Under `GROUP BY x IN (SELECT …)`, `NOT x IN (SELECT …)` was refused. Under `ROLLUP (x, x IN (SELECT …))` it was computed from `x`,
where Spark and DuckDB give NULL for the sets without the test. The same held for `NOT IN` with a list, and for `NOT EXISTS`.

**Cause.** A NOT becomes a part of its test, which then differs from the key.

**Fix.** If the test without the NOT is a key, the NOT stays outside it, except in WHERE. A subquery now also matches a key that GROUP BY names
by its alias, its position or ALL. Other statements are planned as before.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Under grouping sets, a scalar subquery that HAVING compares with an aggregate now reads a key that is the same subquery, as in DuckDB. Spark does not read the key there.
