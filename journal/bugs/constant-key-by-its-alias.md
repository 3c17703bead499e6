# A constant key that was named by its alias kept its value inside an expression

Bug 404, found by trying to break the fix of [bug 313](constant-key-inside-an-expression.md).

**How it showed.** `SELECT 'x' AS l, count(*) … GROUP BY ROLLUP (l) HAVING 'x' IS NULL` kept no row, where Spark and DuckDB keep the total.
`PARTITION BY 'x'` did not read the key either.

**Cause.** Only the constants that GROUP BY spelled out were known as keys.

**Fix.** Aliases and positions are followed to the select list first. The number in `-1`, an interval, a frame or the offset of `lag` keeps its value.
A test had expected `1 IN (SELECT …)` to be true in the total of such a key, which neither Spark nor DuckDB gives. It now expects the refusal.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Statements that meant the constant's value are refused too. They can select the key in a subquery.
