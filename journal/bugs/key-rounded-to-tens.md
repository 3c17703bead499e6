# HAVING could not repeat a key that was rounded to tens

Bug 511, which the fix of [bug 406](hidden-alias-in-having.md) caused and that of [bug 416](rounded-key-in-having.md) left. No release had it.

**How it showed.** `SELECT round(n, -1) AS n … GROUP BY ROLLUP (1) HAVING round(n, -1) = 10` was refused. It had been right, and Spark and DuckDB answer it.

**Cause.** Only a number without a sign passed for an operand with which a second call changes nothing. `left` needs that limit, and `round` does not.

**Fix.** `round` may have a negative number of digits there.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
