# HAVING read a larger key where Spark and DuckDB read an alias

Bug 417, found by trying to break the fix of [bug 416](rounded-key-in-having.md). That fix let it through again for `abs`, `round` and the like. The fix of [bug 406](hidden-alias-in-having.md) had missed it for `upper`.

**How it showed.** `SELECT abs(n) AS n … GROUP BY abs(n), ROLLUP (abs(n) > 3) HAVING (abs(n) > 3) IS NULL` kept the totals, which Spark and DuckDB drop.

**Cause.** `abs(n)` is the same whether `n` is the alias or the column, so it was never checked. But with the column, `abs(n) > 3` is a key of its own, and is NULL in other totals than the alias.

**Fix.** Such a call is checked like any other if the condition repeats a larger key that contains it. The condition is then refused.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** It is refused even if the two keys are in the same sets, or if Spark alone reads the column. Rename the alias, or qualify the column.
