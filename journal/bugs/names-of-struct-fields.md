# `struct` did not name a field after the field that it reads

Bug 633, found by an independent model tester of values and functions.

**How it showed.** `struct(get(stops, 0).city)` had the field `col1`.

**Cause.** Only plain and dotted names were recognized.

**Fix.** So are a last field, a constant key, and any of these in parentheses.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
