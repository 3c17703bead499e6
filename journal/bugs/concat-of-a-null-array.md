# `concat` of a NULL array was NULL

Bug 675, found by an independent model tester of values and functions.

**How it showed.** DuckDB skips such an array. `contains([1, NULL], 2)` was NULL too.

**Cause.** Both had the lowerings of Spark's functions.

**Fix.** Each has its own.

**Test.** `meanings` in `crates/programs/cli/tests/slt`. `differential/nested_cases.py` compared `concat(a, b)` with Spark, which is not its reference, and now compares it with DuckDB.

**Cost.** None.
