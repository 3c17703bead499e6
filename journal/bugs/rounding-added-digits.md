# Rounding a double added digits

Bug 673, found by an independent model tester of values and functions.

**How it showed.** `round(283067.9, 10)` was 283067.9000000001.

**Cause.** The midpoint was itself rounded, and equalled the value.

**Fix.** A value that equals either candidate is kept.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
