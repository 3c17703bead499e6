# PIVOT dropped a column that was named like a unit

Bug 627, found by an independent model tester of query plans.

**How it showed.** With `timestampdiff(DAY, …)` as its measure, PIVOT merged the groups of the column `day`.

**Cause.** It searched the unbound syntax for names.

**Fix.** It binds the measures and the keys, and leaves out the columns that they read.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
