# `dbt.datediff` dropped a string's time of day beside a date

Bug 3036, found by an independent model tester of the connectors.

**How it showed.** In the Spark dialect, the hours from a date to `'2027-01-02 23:30:00'` were 24, and not 47.

**Cause.** The macro converted both to their common type, which is DATE.

**Fix.** Each is converted from its own type to the kind of timestamp that the common type gives.

**Test.** `dbts_hours_from_a_date_reach_the_end_that_is_given` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
