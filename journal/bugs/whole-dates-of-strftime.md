# `%x` and `%c` were American dates in `strftime`

Bug 321, found by comparing statements with Spark and DuckDB.

**How it showed.** `strftime(t, '%x')` gave `01/07/24`, where DuckDB gives `2024-01-07`. `%c` differed too, and so did both in `strptime`.

**Cause.** Only the fractions of a second were translated from DuckDB's patterns.

**Fix.** These two are translated as well.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
