# Guards, under an optimizer

**The problem.** `n <> 0 AND 1 / n > 2` must not fail, wherever its parts end up. The two back ends each had their own rules for this, with a list of
exceptions ([bug 162](bugs/guards-of-a-sole-key.md)). An optimizer that moves filters and reorders joins would multiply them.

**The rule.** A condition is an ordered list of terms. One that cannot fail moves freely. One that can stays above the terms before it, and above
any operator that drops rows. A copy of it as `fails(t) OR t`, which cannot fail, goes down in its place and prunes files.

**Subqueries.** The old code found a subquery's guards in the syntax, with a case for each of AND, OR, CASE, `coalesce` and FILTER. After lowering only the
first three are left, so the guard is now read from the lowered expression. The general unnesting filters its domain by that guard.

**Keys.** A key is computed before any pair exists, so it cannot wait for a guard that reads the other side. The options, none of which was timed:

| Option | Why not |
|---|---|
| Test it after the join | Quadratic when the other keys have few values: `guards.slt` has a case of 1.25 × 10¹¹ pairs |
| Make it NULL where it fails | Silently drops a row that a reference would fail for |
| Fall back to a constant key if any row fails | Quadratic for just the dirty data that guards are written for |
| Make it NULL, and join the failing rows to the other side in a check | Chosen. It reads both sides again, and is never quadratic |

The check is an ordinary constant subquery, so no operator knows of it. The commonest such key, as in `a.n = b.n + 1`, needs none: a sum that
overflows equals no key of the other side, so NULL gives the exact answer.

**A wrong guess.** I took it that a subquery's select list may be computed for all its rows, as the standard allows. But the workers had written
such columns out above their joins, so `sum(q) FROM (SELECT 100 / fare AS q ...) JOIN depots` worked in 0.2.1 and now failed. A pass moves each column
that can fail above the joins and filters that do not read it.

**An empty other side.** A key with no condition before it was computed for every row, so `ON e.id = t.s::INT` failed although `e` was empty, unlike in 0.2.1.
The check would have fixed that, and read both sides of every such join twice. Letting the planner drop a join whose sample is empty would have made the answer depend on an estimate.
So the key now has a constant guard: each filtered table of the other side has a row. That costs nothing if a footer already says so.

**What remains.** A key is still computed if the other side is a join of tables that have rows but no match. A subquery that does not refer to the
enclosing query is computed even if no row needs it. Arithmetic on times counts as unable to fail, although their range ends after 260,000 years.

The first of those was looked at again, and stays. Five such statements fail in 0.2.1 too, with an error that names the bad value, and DuckDB answers them. One match makes every engine fail.
A guard or a check would run the other side's join a second time in every statement with a cast in a key, to spare an error in one whose result is empty. Neither was timed.
