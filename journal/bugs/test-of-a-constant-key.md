# The alias of a constant key could not be tested with IN, BETWEEN or LIKE

Bug 415, found by trying to break the fix of [bug 411](constant-key-beside-its-alias.md). The fix of [bug 404](constant-key-by-its-alias.md) caused it, and no release had it.

**How it showed.** `SELECT 'all' AS l … GROUP BY ROLLUP (l) HAVING l IN ('all', 'x')` was refused. It had been right, and Spark and DuckDB answer it.

**Cause.** Only operators with two operands were known to be NULL with the key, whichever the constant means.

**Fix.** So are IN, BETWEEN, LIKE and ILIKE, if the alias is what they test, and their other operands are literals that are no keys.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None. Where the meaning can matter, as in `HAVING count(*) > 1` or `coalesce(sum(x), 1)` under a key of `1`, the refusal stays.
