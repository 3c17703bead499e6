# Computed days became 24 hours each in a sum with months

Found while fixing [bug 230](bug-days-beside-elapsed-time.md).

**How it showed.** In Oslo, noon on 27 February 2027 plus `(n * INTERVAL 1 DAY + INTERVAL 1 MONTH)` was 13:00 for `n = 1`. With `INTERVAL 1 DAY` it was noon.

**Cause.** Such days are stored as a duration, which Arrow casts to an interval of nanoseconds. Those are carried to days only if the interval has no months.

**Fix.** The days are carried before the sum. A duration does not say whether it was made from days or from hours, so `n * INTERVAL 1 HOUR` is carried too.
At first a constant was not, which left `INTERVAL 25 HOURS + INTERVAL 1 MONTH` an hour from its computed form. Now both follow the rule that every 24 hours of an interval
are a day. Spark refuses these sums, and gives the same for `t + INTERVAL 1 MONTH + INTERVAL 25 HOURS`. An interval that already has months keeps its hours as elapsed time,
as Spark's `make_interval` does. A date plus such a sum is still a timestamp, although carrying may leave no hours.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Outside UTC, a few more operations for each row of such a sum. Across a change of the clocks, a sum of months with 24 hours or more, or with a day less some hours,
differs by an hour from 0.2.0 and from DuckDB, which never carry hours to days.
