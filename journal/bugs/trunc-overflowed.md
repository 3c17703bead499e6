# `trunc` of a float overflowed

Bug 353, found by comparing statements with Spark and DuckDB.

**How it showed.** `trunc(1e300, 20)` gave infinity and `trunc(1.5e0, 400)` gave NaN. DuckDB gives the value itself.

**Cause.** DataFusion multiplies by a power of ten without a check.

**Fix.** A result that is not finite is replaced by the value. A number of places beyond INT, which wrapped, fails.

**Test.** `numbers` in `crates/programs/cli/tests/slt`.

**Cost.** `trunc` of a float with two arguments is computed twice. That was not measured.
