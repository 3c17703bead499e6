# `unix_timestamp` read a timestamp without a zone in the session's zone

Found while checking the fixes for 0.2.1.

**How it showed.** Outside UTC, `unix_timestamp`, `unix_seconds`, `unix_millis` and `unix_micros` of a TIMESTAMP_NTZ differed from Spark's by the
zone's offset.

**Cause.** Each cast its argument to an instant first. Spark counts from 1970 on the value's own clock.

**Fix.** A timestamp without a zone is read as UTC by these functions.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
