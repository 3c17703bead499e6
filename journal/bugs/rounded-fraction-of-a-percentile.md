# `percentile_disc(5 / 6)` took the sixth of six rows

Bug 660, found by an independent model tester of query plans.

**How it showed.** Both references take the fifth.

**Cause.** The double's digits, which are rounded up, were taken as exact.

**Fix.** A double of over 15 places is lowered by about its precision.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
