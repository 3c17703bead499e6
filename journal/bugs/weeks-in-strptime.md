# `strptime` differed from DuckDB for some numbered weeks

Bug 397, found by comparing random patterns with DuckDB. 0.2.0 has it too.

**How it showed.** `strptime('1948-00', '%Y-%U')` failed, where DuckDB gives 1947-12-28. So did any week or day of a week that lies outside its year.
We also gave the day that `%a` names, where DuckDB gives the week's first day: a Sunday for `2015-32-Mon`. And we heeded a week or `%j` beside `%m` alone, where DuckDB gives the month's first day.

**Cause.** `chrono` checks that all fields describe one day of the given year. DuckDB counts days from the start of the year, and drops the fields that it does not use.

**Fix.** `strptime` counts the days as DuckDB does. If a field that DuckDB drops contradicts that day, the text is refused: DuckDB's answer is not what the text says, and any other is not DuckDB's.

**Test.** `dates.slt`, and `strptime_reads_a_week_that_starts_in_the_year_before` in `tools/reproductions/sql.py`. Of 5,000 random calls with weeks, none gives another value than DuckDB.
`%V` with `%Y` alone always fails: DuckDB rejects it in one order, and gives 1 January for any week in the other. Some patterns that give the date twice are read if both agree, though DuckDB rejects them.

**Cost.** `strptime('2015-32-Mon', '%Y-%U-%a')` fails, and names the text. `to_timestamp` with the same pattern still gives the Monday.
