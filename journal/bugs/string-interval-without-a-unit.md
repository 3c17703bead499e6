# A number in a string was read as an interval of months

Bug 257, found by comparing statements with Spark and DuckDB.

**How it showed.** `left_at - seen_at > '5'` compared the difference with five months, and `CAST('1' AS INTERVAL)` and `date_bin('1', t)` took one month. DuckDB counts seconds.

**Cause.** Arrow's cast takes a last number without a unit for months. The fix of bug 64 covered only `INTERVAL` literals.

**Fix.** Such a string fails, and gives NULL in `TRY_CAST`.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** One more pass over strings that are read as intervals. The workers check the strings of a column, so they must be upgraded too.
