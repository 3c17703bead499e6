# Some texts could not be parsed by a pattern

Bug 368, found by comparing statements with Spark and DuckDB. 0.2.0 has it too.

**How it showed.** `to_date('2027-07', 'yyyy-MM')` failed, where Spark gives 2027-07-01. So did `to_timestamp` and `strptime`. Those and `unix_timestamp` also failed for a text outside the years 1678 to 2261, and `unix_timestamp` for a DATE with a pattern.
The same parser gave wrong answers: it dropped the time of day for `HH:mm.SSS`, and PM without an hour, and `to_timestamp_seconds` rounded up before 1970.

**Cause.** `chrono` needs a whole date, and a whole time of day. Spark and DuckDB fill in the missing fields. DataFusion parses a time into nanoseconds, and takes no DATE beside a pattern.

**Fix.** Our parser makes a missing month or day the first. A missing year is 1970 in Spark's patterns, and 1900 in strftime's, as in DuckDB. A date by weeks or quarters is not completed.
`to_timestamp` is planned as `to_timestamp_micros`, and workers compute that and its siblings with our parser. Planning a new function would have failed everyday queries on workers of 0.2.0.
`chrono` would read `27-07` by `yyyy-MM` as the year 27. So a text must [fit one of Spark's patterns as in Java](lenient-patterns.md).

**Test.** `dates.slt`, and `a_pattern_without_a_day_reads_the_first` in `tools/reproductions/sql.py`. About 6,000 random calls in seven zones were compared with Spark 4.1.

**Cost.** A constant pattern that lacks a part of the date calls `parse_instant`, which a worker of 0.2.0 lacks. Such a call failed there before too, unless it had several patterns.
Of several patterns, one that lacks a part of the date can now be the first that fits. A job that only parses took about 15% longer, in one run on a busy machine.
