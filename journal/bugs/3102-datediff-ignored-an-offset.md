# `dbt.datediff` misplaced a string with an offset

Bug 3102, found by an independent model tester of the latest fixes.

**How it showed.** In New York, a date and `2027-02-01 02:00:00+00:00` were 746 hours apart, and not 741. The Spark dialect did that beside a local time, and had first ignored the offset for days.

**Cause.** The string got the other argument's type. The SQL function does that as DuckDB does, so it stays.

**Fix.** The macro takes both for instants if either has an offset. It sees that in a literal's text, and otherwise in the two casts of the value differing. Printing the value would be simpler, but a CSV file's dates refuse that.

**Test.** `dbts_datediff_takes_a_string_with_an_offset_for_its_instant_beside_a_date` in `tools/reproductions/dbt_writes.py`.

**Cost.** The macro's SQL is over twice as long. In a column, an offset that moves no clock, as `+00:00` in a London winter, counts as that local time.
