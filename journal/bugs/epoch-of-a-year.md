# The epoch of a year was 360 days

Bug 358, found by comparing statements with Spark and DuckDB.

**How it showed.** `epoch(INTERVAL 1 YEAR)` counted 360 days, where DuckDB counts 365.25.

**Cause.** DataFusion counts 30 days for each month, and DuckDB only for those beyond whole years.

**Fix.** The difference is added for each whole year.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
