# A minus sign negated only the first field of an interval

Bug 254, found by comparing statements with Spark and DuckDB.

**How it showed.** `t + -INTERVAL '1 day 2 hours'` went back 22 hours, and not 26. `-INTERVAL -1 DAY` stayed negative.

**Cause.** DataFusion negates an interval literal by putting a minus sign before its text.

**Fix.** The literal is negated as any other value is.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
