# A constant key could not be compared with its alias

Bug 411, found by trying to break the fix of [bug 404](constant-key-by-its-alias.md), which caused it.

**How it showed.** `SELECT 'all' AS l … GROUP BY ROLLUP (l) HAVING l = 'all'` was refused. It had been right, and Spark and DuckDB answer it.

**Cause.** The constant is a key, and a part of an expression.

**Fix.** A comparison, a sum, a difference or a product of the key's alias and its constant is accepted. It is NULL with the key, whichever the constant means.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
