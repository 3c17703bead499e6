# A precision made a TIMESTAMPTZ a local time

Found while checking the fix of [bug 89](nanosecond-parameter.md).

**How it showed.** In UTC, `CAST(x AS TIMESTAMPTZ(9))` had no zone, so `AT TIME ZONE 'Asia/Tokyo'` of it was 18 hours off. A Flight SQL
parameter with a zone gets that cast if it has nanoseconds, so it behaved differently from the same instant in whole microseconds.

**Cause.** Only the type without a precision was planned here. DataFusion gives the others no zone.

**Fix.** `TIMESTAMPTZ(n)` and `TIMESTAMP(n) WITH TIME ZONE` are instants, as they are without a precision.

**Test.** "A precision does not make an instant a local time" in `crates/programs/cli/tests/slt/dates.slt`.

**Cost.** None. A column that was created with such a type keeps the type that it got.
