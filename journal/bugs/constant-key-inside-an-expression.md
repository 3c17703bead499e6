# A constant key kept its value inside an expression

Bug 313, found by comparing statements with Spark and DuckDB.

**How it showed.** Under `ROLLUP ('x')`, `HAVING 'x' IS NULL` kept no row, where Spark and DuckDB keep the total.
After the fix of bug 256, the same held for a window's FILTER and for `'x' IN (SELECT …)`.

**Cause.** A constant is a part of its operation's template, where it cannot be matched with a key.

**Fix.** Such a statement is refused, since matching would also make `s = 'x'` NULL in the total. An alias says which is meant.
A constant argument of a window function keeps its value, as in Spark.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Statements that meant the constant's value are refused too.
