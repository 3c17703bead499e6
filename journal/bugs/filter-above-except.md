# A filter above EXCEPT added a row

Bug 662, found by an independent model tester of query plans.

**How it showed.** `0 EXCEPT -0` had a row under `1 / x > 0`.

**Cause.** The filter was copied to the right side, where it dropped the -0.

**Fix.** No term is copied across a key that is a bare float.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
