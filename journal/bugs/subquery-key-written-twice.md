# A key with a subquery could not be written out again

Bug 309, found by comparing statements with Spark and DuckDB.

**How it showed.** An expression with a subquery was refused if it was written both in GROUP BY and in the select list, HAVING or ORDER BY.

**Cause.** Each copy was bound by itself, and got columns with ids of their own, so the copies differed.

**Fix.** If GROUP BY has a subquery, the equal subqueries of that SELECT are bound once.

**Test.** `aggregates` in `crates/programs/cli/tests/slt`.

**Cost.** None. The copies must be spelled alike, and `NOT EXISTS` does not match a key of `EXISTS`.
