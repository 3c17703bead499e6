# `ORDER BY day RANGE 7 PRECEDING` covered seven months

Bug 24 of the audit of `bdc434ae`.

**How it showed.** A rolling week was a rolling seven months. An offset with more decimal places than its key was rounded, and one that a narrow
integer key could not hold was unbounded.

**Cause.** The frame was passed on as text, which DataFusion casts to an interval with months as the default unit, or to the key's own type.

**Fix.** The resolver types each offset. A number is days beside a date, and is refused beside a timestamp. The key is widened until the offset can be
added to it exactly.

That includes a BIGINT, since a bound that overflowed was unbounded and took in the rows whose key is NULL. A huge offset of GROUPS, which crashed the
planner, is capped, and an interval needs no quotes, as in `INTERVAL 7 DAY PRECEDING`.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** A number as the offset beside a timestamp, and a negative interval, are refused. Integer keys are sorted and compared as decimals.
