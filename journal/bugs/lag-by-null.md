# `lag` by an offset of NULL gave the current row

Bug 204, found while checking the fixes for 0.2.1.

**How it showed.** `lag(x, (SELECT max(n) FROM t WHERE false))` gave `x`, where DuckDB gives NULL. In a [nested loop](subqueries-without-a-join.md), so
did an offset that is a column of the enclosing query.

**Cause.** DataFusion takes an offset of NULL for 0. Only a bare NULL was refused.

**Fix.** `lag` and `lead` by a constant that is NULL give NULL. An offset must not refer to an enclosing query, as in 0.2.0.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** None.
