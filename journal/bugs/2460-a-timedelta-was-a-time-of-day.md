# In Python, a `timedelta` was taken for a time of day

Bug 2460, found by an independent model tester of plain use.

**How it showed.** A deadline of 90 minutes became the next 01:30.

**Cause.** Every option was printed with `str`.

**Fix.** A `timedelta` is given in milliseconds, for any option.

**Test.** `a_deadline_that_is_a_timedelta_is_not_a_time_of_day` in `tools/reproductions/scheduled_runs.py`.

**Cost.** None.
