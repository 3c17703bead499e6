# An offset was still misread if the pattern was not a constant

Bug 281. 0.2.0 has its wrong answers too. Its failures came from the first fix of [bug 280](zones-in-parse-patterns.md).

**How it showed.**

- In Tokyo, `to_timestamp(s, pattern)` of `2027-07-01 20:00 +0000` was 20:00 in Tokyo if the pattern came from a column. Such a pattern's `%Z` also used the zones' rules of 2025.
- `to_date` ignored an offset if the pattern had no minutes. `2027-07-01 +1400` is 30 June to Spark in UTC.
- Calls that had been right failed: `to_date` of `9999-12-31 00:00 +0000` outside UTC, `%Z` in Monrovia in 1960, `2027-07-01Z` with `yyyy-MM-ddX`, and `%Z` among several patterns.

**Cause.** The planner decided from the patterns' text how to read DataFusion's result, which it cannot do for a column. It refused the cases that had no one rule.

**Fix.** The kernel `parse_instant` gives each row's instant from that row's own pattern. DataFusion keeps the calls whose constant patterns it reads rightly.

**Test.** The cases from `zoned_texts` on in `dates.slt`.

**Cost.** A worker of 0.2.0 lacks the kernel, and fails such a job during an upgrade. It is called for a pattern that is not a constant, has `%Z`, or has an offset but no time of day.
Outside UTC it is also called for `to_date` with an offset, and for patterns of which only some have one.
