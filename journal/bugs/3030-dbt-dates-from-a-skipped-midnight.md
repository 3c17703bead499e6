# `dbt.datediff` was one short from a skipped midnight

Bug 3030, found by an independent model tester of the connectors.

**How it showed.** In the Spark dialect in Cairo, two dates from 24 April 2026 were one day too close, and `dbt.date_spine` lost its last day. The test for the fix showed that in both dialects every row of such a spine was at 01:00.

**Cause.** `date_trunc` and `dateadd` take a date for its first instant, which is 01:00 on that day.

**Fix.** `datediff` subtracts the numbers of the days, weeks, months or years. `dateadd` adds days and longer units to a date as a date, and keeps its type.

**Test.** `dbts_dates_count_whole_days_from_a_skipped_midnight` in `tools/reproductions/dbt_writes.py`.

**Cost.** `dbt.dateadd` of days prints each start once, to see whether it is a date.
