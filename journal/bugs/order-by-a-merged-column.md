# ORDER BY refused a column that USING had merged

Bug 328, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 316, `SELECT t.k, u.k FROM t JOIN u USING (k) ORDER BY k` was refused. Spark and DuckDB answer it. No release had this.

**Cause.** Two results have that name.

**Fix.** If all of them are plain columns of that name, and the name finds one column in FROM, it means that one.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
