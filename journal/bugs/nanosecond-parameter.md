# Flight SQL cut a parameter in nanoseconds to microseconds

Bug 89 of the audit of `bdc434ae`.

**How it showed.** A timestamp that was read from a table did not find its own row, and `WHERE at > ?` with the last value seen read that
row again.

**Cause.** Every unit was cast to TIMESTAMP, TIMESTAMPTZ or TIME, which are in microseconds.

**Fix.** A timestamp that has such digits is cast to `TIMESTAMP(9)` or `TIMESTAMPTZ(9)`. The SQL has no name for a TIME in nanoseconds, so
such a parameter is refused.

**Test.** `nanoseconds_are_kept_or_refused` in `crates/query/sql/src/text.rs`.

**Cost.** A TIME parameter with a fraction of a microsecond is refused.
