# `GROUP BY ALL` of constants gave a row for no rows

Bug 325, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT 'x' FROM t WHERE false GROUP BY ALL` gave a row, where Spark and DuckDB give none.

**Cause.** Constants are not keys of `GROUP BY ALL`, so it became an aggregation of the whole input.

**Fix.** If the select list has neither a key nor an aggregate, it is grouped by a constant. If it then has a window function, it is refused: Spark gives one row or fails, and DuckDB does not group.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
