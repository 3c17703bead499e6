# The default of `lag` changed the type of its result

Bug 367, found by comparing statements with Spark and DuckDB.

**How it showed.** `lag(n, 1, 0.5)` of integers gave 0.5, where Spark casts the default to the type of `n` and gives 0.

**Cause.** The value and the default were brought to a common type, as the alternatives of a CASE are.

**Fix.** The default is first cast to the value's type, if it is a fraction or a string for a number, a number for a string, or a timestamp for a date.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** Such a default now fails if it does not fit that type, as in Spark.
