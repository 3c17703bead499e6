# Computed days became 24 hours each in a sum with months

Found while fixing [bug 230](bug-days-beside-elapsed-time.md).

**How it showed.** In Oslo, noon on 27 February 2027 plus `(n * INTERVAL 1 DAY + INTERVAL 1 MONTH)` was 13:00 for `n = 1`. With `INTERVAL 1 DAY` it was noon.

**Cause.** Such days are stored as a duration, which Arrow casts to an interval of nanoseconds. Those are carried to days only if the interval has no months.

**Fix.** The days are carried before the sum.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Outside UTC, a few more operations for each row of such a sum.
