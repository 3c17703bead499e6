# A rounded multiple of days was a duration

Bug 653, found by an independent model tester of values and functions.

**How it showed.** `round(rate * (b - a), 2)` gave 299 days for 299.97.

**Cause.** Rounding passed on the nominal type.

**Fix.** Rounding takes days for a number.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
