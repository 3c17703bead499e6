# `lag` did not read a constant key

Bug 348, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 256, `lag('x')` under `ROLLUP ('x')` never gave the NULL of the total, as it does in Spark and DuckDB.
Despite the fix of bug 307, nor did `PARTITION BY ('x')`, or a key such as `1e0 + 1`. No release had this.

**Cause.** No argument of a window function could match a key, and a bound constant was compared with the keys as they are written.

**Fix.** The value of `lag`, `lead` and `nth_value` matches a key. The keys are bound, and parentheses are ignored.
The argument of an aggregate over a window keeps its value, as in Spark.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
