# `dayname(t)` was refused beside a key of `CAST(t AS DATE)`

Bug 306, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 263, `dayname(t)`, `monthname`, `add_months` and `datediff` were refused under `ROLLUP (CAST(t AS DATE))`. Spark answers them. No release had this.

**Cause.** That fix hid the argument from every key, even if nothing else could give its value.

**Fix.** Once the keys are bound, an argument that they cannot give is no longer hidden. This changes only statements that were refused.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** Some statements that Spark refuses are answered, as they were before, such as `try_divide(a, b)` under `ROLLUP (a, nullif(b, 0))`.
