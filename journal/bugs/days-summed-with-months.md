# Computed days became 24 hours each in a sum with months

Found while fixing [bug 230](days-beside-elapsed-time.md).

**How it showed.** In Oslo, noon on 27 February 2027 plus `(n * INTERVAL 1 DAY + INTERVAL 1 MONTH)` was 13:00 for `n = 1`. With `INTERVAL 1 DAY` it was noon.

**Cause.** Such days are stored as a duration, which Arrow casts to an interval of nanoseconds. Those are carried to days only if the interval has no months.

**Fix.** The days are carried before the sum. A duration does not say whether it was made from days or from hours, so `n * INTERVAL 1 HOUR` is carried too.
That follows the rule that every 24 hours of an interval are a day. Spark refuses these sums, and gives the same if their parts are added in turn.
A date plus such a sum is still a timestamp, although carrying may leave no hours.

Carrying the hours of literals too was tried, so that both forms would agree, and was undone. It turned `INTERVAL 1 DAY - INTERVAL 1 SECOND + INTERVAL 1 MONTH` into a month and
23:59:59, which ended an hour late by both Spark's and DuckDB's reckoning.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Outside UTC, a few more operations for each row of such a sum. Across a change of the clocks, a sum of months with 24 computed hours or more
differs by an hour from 0.2.0, from DuckDB and from the same sum of literals. Outside UTC, a date plus a constant such as `-(2 * INTERVAL 1 DAY + INTERVAL 1 MONTH)` is a date, where it was
midnight of that date.
