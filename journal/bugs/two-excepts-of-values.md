# Two EXCEPTs of VALUES shared their rows

Bug 625, found by an independent model tester of query plans.

**How it showed.** `VALUES (1), (2), (3) EXCEPT VALUES (1) EXCEPT VALUES (2)` kept the 2.

**Cause.** DataFusion calls the sides of each `left` and `right`, and any repeated alias was taken for a CTE.

**Fix.** Only aliases with an id from the binder are shared.

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** None.
