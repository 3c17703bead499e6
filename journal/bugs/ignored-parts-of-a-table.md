# Parts of a table in FROM or WITH were ignored

Bug 324, found by comparing statements with Spark and DuckDB.

**How it showed.** `WITH ORDINALITY`, the types in an alias such as `v(a INT)`, and the first of two CTEs with one name were ignored. They are now refused.

**Cause.** The binder did not look at them.

**Fix.** It refuses them.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
