# The retry of a lake write that was on time counted as late

Bug 3265, found by an independent model tester.

**How it showed.** A retry after the deadline wrote nothing, but raised the alert for a missed deadline.

**Cause.** Each attempt at a lake table is a statement of its own, with the deadline.

**Fix.** One that finds its work done reports no deadline. `jobs_late_total` still counts each job of a late statement, like `jobs_ended_total`.

**Test.** `the_late_retry_of_a_lake_write_that_was_on_time_misses_no_deadline` in `tools/reproductions/monitoring.py`.

**Cost.** None.
