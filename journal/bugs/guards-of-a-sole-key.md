# Some guards do not protect a join's key or a subquery

Bug 162, which is what remained of [bug 133](guards-across-joins.md). It was fixed in two steps, of which [the second](../guards-in-one-rule.md) took the cases that remain below. It fails a statement, and never changes an answer.

**How it showed.** `ON t.depot <= d.depot AND 100 / fare = d.depot` failed for a fare of 0 whose trip passes the first condition with no depot.
`name = '1' AND name IN (SELECT id ...)` failed for a name that is no number, and `date_trunc` for the year 9999 in a row that matches nothing.

**Cause.** A key is computed before any pair of rows exists. The value of IN got its guards before its cast was known. `date_trunc` counted as unable to fail.

**Fix.** A key that has a guard on both sides [is checked](guards-made-a-join-quadratic.md). A string that meets a subquery always gets its guards, and
`date_trunc` counts as able to fail. So do a cast to nanoseconds and arithmetic on them, whose range ends in 2262. These cases remain:

- The key's guards leave the other side empty, or need a later join. The check could cover the first, but most joins with a computed key would pay for it.
- There is [no room for the check](key-checks-filled-the-memory.md).
- A guard has a subquery of its own, which is not repeated in another one.
- A correlated subquery is aggregated before it is joined, so an aggregate's argument is computed for rows that match no outer row.
- Arithmetic and casts on other times count as unable to fail, although they have a range of half a million years.
- A job computes a projection above its LIMIT, such as the casts of an INSERT, for the groups that the limit drops. Leaving it to the client would refuse
  `--request-id` and `--detach` for those statements.

**Test.** `guards` in `crates/programs/cli/tests/slt`. `a_guard_protects_a_sole_key_and_an_implicit_cast` in `tools/reproductions/sql.py`.

**Cost.** The guards of such a string are evaluated twice. Those conditions on nanoseconds cost what [others that can fail](guards-made-a-join-quadratic.md) do.
