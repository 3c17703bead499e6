# A name that two results shared meant the first

Bug 316, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT *, -a AS a … ORDER BY a` sorted by the column, where DuckDB sorts by the alias and Spark refuses. Any name that several results shared meant the first, and is now refused.

**Cause.** The search for an alias stopped at the first match, in any case.

**Fix.** The exact spelling wins, as among columns. A name that still has two meanings is refused.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** `SELECT t.k, u.k … ORDER BY k` must now say which it means, as in Spark and DuckDB.
