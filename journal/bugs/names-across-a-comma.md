# A join looked past the tables before a comma

Bug 258, found by comparing statements with Spark and DuckDB.

**How it showed.** In a subquery, the `k` of `FROM a, b JOIN c ON k = c.y` was the enclosing query's column, although `a` had one. `FROM a, b NATURAL JOIN c` and `USING`
ignored the columns of `a`, on which Spark joins. A natural join also compared both of two columns of one name on its left side.

**Cause.** A join saw only its own two sides and the enclosing queries.

**Fix.** All of these are refused. Outside a subquery, such an `ON` already was.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** `USING` and `NATURAL` after a comma need parentheses if an earlier table has a column of that name.
