# The page's search, columns and forecasts said untrue things

Bug 888, found by an independent model tester of release 0.3.0.

**How it showed.** The search read 120 bytes of SQL, a lost small query was "never accepted", a replaced table kept its columns, and a stuck job was on time.

**Cause.** The page searched the overview's excerpts, read columns once, and took the lack of a forecast for a good one.

**Fix.** The gateway searches the reports, and counts those that it has only in part. Columns are read again when their table changes, or each minute for an external one. There is no forecast until a task has ended, and a job without one gets a warning if its pace would miss its deadline.

**Test.** `the_page_searches_whole_statements_and_keeps_columns_current` and `the_page_warns_of_a_job_that_makes_no_progress` in `tools/reproductions/page.py`.

**Cost.** A search needs the gateway.
