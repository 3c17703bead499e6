# `next_day` gave NULL for an unknown day

Bug 354, found by comparing statements with Spark and DuckDB.

**How it showed.** `next_day(d, 'Tues')` gave NULL. It now fails, as in Spark.

**Cause.** DataFusion follows Spark without ANSI mode.

**Fix.** It is now our own function. That also takes a constant date beside a column of names, for which DataFusion's failed.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** The function copies a constant name for each row. That was not measured. It keeps its name in plans, so a worker of 0.2.0 still gives NULL.
