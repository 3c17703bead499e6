# A joined UNNEST read the enclosing query's array

Bug 626, found by an independent model tester of query plans.

**How it showed.** In a subquery, `claims JOIN UNNEST(tags) … ON tag = 'wet'` unnested another table's tags.

**Cause.** A generator with a join condition became a subquery, which could not see the join's left side.

**Fix.** Its arguments are first bound against the left side, and it is refused if they read that, as it already was outside a subquery.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
