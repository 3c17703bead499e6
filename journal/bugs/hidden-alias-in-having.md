# HAVING read a column where Spark and DuckDB read its alias

Bug 406, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT count(*) AS x … GROUP BY ROLLUP (x * 2) HAVING x * 2 > 1 AND count(*) > 0` dropped the total, which Spark and DuckDB keep.

**Cause.** The condition repeated a key, so `x` was the column. DuckDB always reads the alias there. Under grouping sets Spark does too
if the condition has an aggregate or needs a cast, and otherwise reads the column.

**Fix.** The condition is refused if the two readings differ. They do not inside an aggregate, or for `upper(s) AS s`, `lower`, `trim`, `date_trunc` or a cast.
Without grouping sets, Spark reads the column, as we do. In an expression of ORDER BY, DuckDB does.

**Test.** `grouping_sets` and `clauses` in `crates/programs/cli/tests/slt`. A test of bug 403 had expected a row for `HAVING dayname(seen) = 'Fri'`,
which neither Spark nor DuckDB gives. It now expects the refusal, and has its old condition in ORDER BY, where Spark agrees.

**Cost.** Some conditions that agreed with Spark alone are refused too.
