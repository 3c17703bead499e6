# A constant key of grouping sets was confused with its value

Bug 256, found by comparing statements with Spark and DuckDB.

**How it showed.** With `SELECT 'all' AS label … GROUP BY ROLLUP (label)`, `HAVING label IS NULL` kept no row, and `coalesce(label, 'total')` was never `'total'`. Beside a key of `1`,
`count(*) OVER ()` missed the rows of the sets without that key, and `lag(x, 1)` was refused.

**Cause.** DataFusion finds a key by comparing expressions. The alias of a constant was written out inside larger expressions, where it could not be found.
An equal constant that was a window's argument, such as the 1 that stands for the `*` of `count(*)`, was found instead.

**Fix.** Under grouping sets, a constant item is deferred at once, so its alias is an operand. The constants of windows and of tests of subqueries get functions of their own.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Under grouping sets, `k + n` with `n` as the alias of 1 no longer matches a key that is written `k + 1`, and is refused.
