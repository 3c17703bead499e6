# A nested default of `lag` changed the other rows

Bug 654, found by an independent model tester of query plans.

**How it showed.** The postcode '0150' in a struct became 150.

**Cause.** Only scalar defaults were cast, and the others were unified with the value.

**Fix.** A nested default is cast to the value's type.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
