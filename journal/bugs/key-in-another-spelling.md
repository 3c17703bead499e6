# `CASE x WHEN` and `ifnull` did not match their key

Bug 409, found by comparing statements with Spark and DuckDB.

**How it showed.** Under `ROLLUP (k, coalesce(k, 1))`, `ifnull(k, 1)` was computed from `k`, where Spark and DuckDB read the second key.
The same held for `CASE k WHEN 1` under a key of `k = 1`, or of `CASE WHEN k = 1`.

**Cause.** Both take these for one expression, and we did not.

**Fix.** Under grouping sets, `ifnull` and `nvl` are bound as `coalesce`, and a CASE whose comparison is in a key is bound with its equalities.

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None.
