# AND, CASE and FILTER did not guard across joins, subqueries and windows

Bug 133 of the audit of `bdc434ae`.

**How it showed.** `JOIN depots USING (depot) WHERE name = 'Oslo' AND 100 / fare > 3` failed for a trip of another depot.

**Cause.** Each conjunct was moved as early as its columns allowed. A join's keys, the value of IN and a window's arguments were computed for all rows.

**Fix.** The planner tells from a lowered expression whether it can fail. Such a conjunct stays behind those that were written before it. The keys
in the ON of an earlier join do not count, so a WHERE on one side alone is still applied first. An equality that can fail is tested after the join if
the join has another key. Otherwise each side is wrapped in a CASE of its own guards, as are the value of IN, a subquery's expressions over the
enclosing query, and an argument with a FILTER. [Some cases remain](guards-of-a-sole-key.md).

The repeated guards were at first a chain of ANDs, so a subquery after 400 branches of a CASE was refused as too deep (bug 203). They are now a balanced tree.

**Test.** `guards` in `crates/programs/cli/tests/slt`.

**Cost.** A condition that waits is [evaluated up to three times](guards-kept-a-dimension-large.md).
An equality that can fail has since [become a key again](guards-made-a-join-quadratic.md).
