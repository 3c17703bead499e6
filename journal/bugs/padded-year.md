# The pattern `y` padded the year

Bug 360, found by comparing statements with Spark and DuckDB.

**How it showed.** `date_format(DATE '0024-01-01', 'y')` gave `0024`, where Spark gives `24`.

**Cause.** `y` was translated like `yyyy`.

**Fix.** In formatting, it has no padding.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
