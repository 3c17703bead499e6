# Two FILTERs that differed only in a subquery were refused

Bug 641, found by an independent model tester of query plans.

**How it showed.** DataFusion reported two aggregates of one name.

**Cause.** It calls every scalar subquery the same.

**Fix.** Each FILTER with a subquery is numbered.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
