# The default of `lag` still changed the other rows

Bug 400, found by trying to break the fix of [bug 367](type-of-a-default.md).

**How it showed.** `lag(f, 1, 0)` gave a FLOAT of 0.1 as 0.10000000149011612. A quotient by `lag(m, 1, 0)` of decimals had more places than in Spark.
With a date or a Boolean as the default, strings were converted, or failed. With an instant, a local time that the clocks skip moved by an hour.

**Cause.** The default was cast to the value's type only for some pairs of types. For the others, the value was widened.

**Fix.** It is also cast if it is an integer for a float or a decimal, anything for a string, or an instant for a local time.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** An integer that does not fit the value's decimal type now fails, as in Spark and DuckDB.
