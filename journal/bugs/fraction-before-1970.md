# `unix_timestamp` with a pattern rounded down before 1970

Bug 366, found by comparing statements with Spark and DuckDB.

**How it showed.** `unix_timestamp('1969-12-31 23:59:59.500', 'yyyy-MM-dd HH:mm:ss.SSS')` gave -1, where Spark gives 0.

**Cause.** It cast the time to BIGINT, which rounds down. Spark's function rounds towards zero.

**Fix.** It goes through a decimal, as the form without a pattern does.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** One more cast for each row.
