# A guard does not protect a join's only key from the other side

Found while checking the fixes for 0.2.1.

**How it showed.** `ON t.depot <= d.depot AND 100 / fare = d.depot` fails for a fare of 0 whose trip passes the first condition with no depot.

**Cause.** A key is computed before any pair of rows exists. Three smaller gaps remain of [bug 133](bug-guards-across-joins.md) too. The value of IN
gets its guards before the subquery's type, and so its cast, is known. A guard that has a subquery is not repeated in another one. Arithmetic on times
counts as unable to fail. Likewise, a job computes a projection above its LIMIT, such as the casts of an INSERT, for the groups that the limit drops.

**Fix.** None yet. Testing the equality after the join would pair every row with every other, and holding conditions on times back would stop them from
pruning files. Both need an operation that gives NULL for any failure, which is a change of the plan's format.

**Test.** `a_guard_protects_a_sole_key_and_an_implicit_cast` in `tools/reproductions/sql.py`, which is expected to fail.

**Cost.** None.
