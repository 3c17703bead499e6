# `date_diff('week', …)` counted Mondays

Bug 319, found by comparing statements with Spark and DuckDB.

**How it showed.** `date_diff('week', a, b)` gave 1 from a Saturday to the next Monday. It is documented as DuckDB's, which gives 0.

**Cause.** DuckDB counts the beginnings of every other unit, but divides the days by seven for weeks.

**Fix.** So does this function.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** To count Mondays, apply `date_trunc('week', …)` to both times first. A worker of 0.2.0 still gives the old value.
