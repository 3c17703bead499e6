# An expression over an alias turned into another key

Bug 419, found by trying to break the fix of [bug 416](rounded-key-in-having.md), which did not cause it. 0.2.0 answers it too.

**How it showed.** `SELECT n AS a … GROUP BY n, ROLLUP (n + 1) HAVING a + 1 IS NULL` kept the totals, which Spark and DuckDB drop. In the select list and in ORDER BY, `a + 1` was NULL in those totals.

**Cause.** The binder writes an alias out, so `a + 1` became the second key. Spark and DuckDB compute it from the first.

**Fix.** Under grouping sets, an expression is refused if writing out an alias forms a key that is not there without it. An entry of the select list that GROUP BY names, as in `n AS a, a + 1 AS b … CUBE (a, b)`, stays.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** It is refused even if the two keys are in the same sets. If the larger key has a subquery, so is any expression with the alias and a subquery.
