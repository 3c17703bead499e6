# `dbt.datediff` was one short from a skipped midnight

Bug 3030, found by an independent model tester of the connectors.

**How it showed.** In the Spark dialect in Cairo, two dates from 24 April 2026 were one day too close, and `dbt.date_spine` lost its last day. The test for the fix showed that in both dialects every row of such a spine was at 01:00.

**Cause.** `date_trunc` and `dateadd` take a date for its first instant, which is 01:00 on that day.

**Fix.** `datediff` subtracts the numbers of the days, weeks, months or years. From such a day, `dateadd` adds days and longer units to the date, and keeps its type.

**Test.** `dbts_dates_count_whole_days_from_a_skipped_midnight` in `tools/reproductions/dbt_writes.py`.

**Cost.** `dbt.dateadd` of days has a few more operations for each row.

**Two bugs of the first fix,** which a tester of it found. A cast of a string to DATE ignored its offset (3102), so the string becomes a timestamp first. `dateadd` printed its start to see whether that was a date, which is refused for a CSV file's dates in
other notations (3104), so it compares the start's local time with its instant. The test is `dbts_date_macros_take_offsets_and_the_dates_of_a_csv_file`. In the default dialect, a string with an offset beside a date or a local time is still taken in UTC.
