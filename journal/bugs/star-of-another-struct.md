# `new.address.*` had the fields of `old.address`

Bug 624, found by an independent model tester of query plans.

**How it showed.** In a join of two tables with a struct `address`, the wildcard gave both structs' fields, or only the wrong one's.

**Cause.** Only the last part of the wildcard's qualifier was kept.

**Fix.** The whole qualifier is resolved, as a relation or else as a column, and the fields come from that column's type.

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** None.
