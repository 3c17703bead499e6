# `strptime` differs from DuckDB for some numbered weeks

Bug 397, found by comparing random patterns with DuckDB. 0.2.0 has it too.

**How it showed.** `strptime('1948-00', '%Y-%U')` fails, where DuckDB gives 1947-12-28. So does any week or day of a week that lies outside its year, and a week that contradicts the date beside it.
With `%U` or `%W`, we give the day that `%a` or `%u` names. DuckDB ignores those, and gives the week's first day: a Sunday for `2015-32-Mon`.

**Cause.** `chrono` checks that all fields describe one day of the given year. DuckDB counts days from the start of the year, and drops the fields that it does not use.

**It is open.** [The fix of bug 396](bug-strptime-unlike-duckdb.md) left these. The failures could be removed by counting days in the same way, which was not tried. The other difference should stay, because DuckDB's answer contradicts the text.

**Test.** `strptime_reads_a_week_that_starts_in_the_year_before` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
