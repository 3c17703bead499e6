# ORDER BY did not read an alias named `current_date`

Bug 407, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT k AS current_date … ORDER BY current_date DESC` gave ascending rows. Spark and DuckDB sort by `k`.

**Cause.** Only a column hid a function without parentheses.

**Fix.** In ORDER BY and DISTINCT ON, an alias does too, except inside an aggregate.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
