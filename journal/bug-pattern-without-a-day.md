# Some texts cannot be parsed by a pattern

Bug 368, found by comparing statements with Spark and DuckDB.

**How it showed.** `to_date('2027-07', 'yyyy-MM')` fails, where Spark gives 2027-07-01. So do `to_timestamp` and `strptime`. Those and `unix_timestamp` also fail for a text outside the years 1678 to 2261, and `unix_timestamp` for a DATE with a pattern.

**Cause.** `chrono` needs a whole date. Spark and DuckDB fill in the missing fields. DataFusion parses a time into nanoseconds, and takes no DATE beside a pattern.

**Fix.** None yet, and none was tried. The statement fails, and gives no wrong answer. Our own parser could fill them in, but must not override a day of the year or a week, and the two engines assume different years.

**Test.** `a_pattern_without_a_day_reads_the_first` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
