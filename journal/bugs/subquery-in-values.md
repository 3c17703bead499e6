# A subquery in VALUES truncated the other rows

Bug 622, found by an independent model tester of query plans.

**How it showed.** `VALUES ((SELECT an_integer …)), (2.5)` gave 2, and an INSERT stored it.

**Cause.** DataFusion cast every row to the one type that it knew, which was that of the bare column.

**Fix.** The binder defers every entry, so DataFusion knows no type.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** None.
