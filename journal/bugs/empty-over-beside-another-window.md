# `OVER ()` lost its subquery's order beside another window

Bug 655, found by an independent model tester of query plans.

**How it showed.** The rows were numbered by their columns.

**Cause.** The order was cleared after the first of the nodes that DataFusion stacks.

**Fix.** It is cleared after the last.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
