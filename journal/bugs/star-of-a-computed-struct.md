# `.*` of a computed struct was refused

Bug 1211, found by an independent model tester, in [the check of short queries](../sql-check-short-queries.md).

**How it showed.** `SELECT q.* FROM (SELECT struct(a, b) AS q FROM t)` found no table `q`.

**Cause.** The binder expands `.*`, and knows only the types of the tables' columns.

**Fix.** It plans that SELECT's FROM by itself, to learn the type. `EXCEPT` now applies to fields too.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** That FROM is planned twice. In a subquery of `ON`, it cannot read the join's tables.
