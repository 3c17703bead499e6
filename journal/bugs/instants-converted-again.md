# `unix_timestamp(t, pattern)` moved an instant by the zone's offset

Found while checking the fixes for 0.2.1.

**How it showed.** Outside UTC, `unix_timestamp` and `to_timestamp` of an instant and a pattern were off by the zone's offset.

**Cause.** DataFusion's conversions drop the zone of an instant, and their result was then read as a local time.

**Fix.** That result is read as UTC, as it already was for a number.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
