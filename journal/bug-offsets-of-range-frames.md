# `ORDER BY day RANGE 7 PRECEDING` covered seven months

Bug 24 of the audit of `bdc434ae`.

**How it showed.** A rolling week was a rolling seven months. An offset with more decimal places than its key was rounded, and one that a narrow
integer key could not hold was unbounded.

**Cause.** The frame was passed on as text, which DataFusion casts to an interval with months as the default unit, or to the key's own type.

**Fix.** The resolver types each offset. A number is days beside a date, and is refused beside a timestamp. The key is widened until the offset can be
added to it exactly.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** A number as the offset beside a timestamp, and a negative interval, are refused.
