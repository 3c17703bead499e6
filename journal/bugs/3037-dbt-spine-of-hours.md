# A spine of hours between two dates had 24 rows when the clocks changed

Bug 3037, found by an independent model tester of the connectors.

**How it showed.** In autumn it lost 23:00, and in spring it had the next midnight.

**Cause.** `datediff` counts local hours between dates, and `dateadd` adds elapsed ones.

**Fix.** The spine counts from the start as `dateadd` sees it.

**Test.** `dbts_hours_from_a_date_reach_the_end_that_is_given` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
