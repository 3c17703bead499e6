# An array of percentiles of no values was not NULL

Bug 659, found by an independent model tester of query plans.

**How it showed.** It was `[NULL, NULL]`.

**Cause.** It was written as an array of calls.

**Fix.** The array is NULL where its first call is.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
