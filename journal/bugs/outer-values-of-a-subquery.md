# A correlated subquery changed a nested -0, and refused months

Bugs 682 and 944, found by an independent model tester, the second as a lead.

**How it showed.** An outer `[-0.0]` was `[0.0]` inside, and an outer column of month intervals was refused.

**Cause.** The subquery runs for the distinct outer values, and grouping merges zeros and takes no intervals.

**Fix.** Such values are grouped as their bytes.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** They are encoded and decoded.
