# `ORDER BY (2)` sorted by a constant

Bug 255, found by comparing statements with Spark and DuckDB.

**How it showed.** `ORDER BY (2) DESC LIMIT 1` gave another row than in Spark and DuckDB. `ORDER BY (x)` took the column `x` where a result had that name too. `GROUP BY (1)` grouped by a constant.

**Cause.** The binder looked for a bare number or name, and parentheses are nodes of their own.

**Fix.** It looks through them.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
