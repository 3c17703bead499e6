# A sum of days rounded the number beside it

Bug 652, found by an independent model tester of values and functions.

**How it showed.** `sum(b - a) > 2.6` was false for 3 days.

**Cause.** The sum's nominal type was DECIMAL(38, 0).

**Fix.** Days become a number before they are summed.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
