# A condition that was NULL did not guard the next one

Bug 250, a part of [bug 133](guards-across-joins.md) that its fix missed. Release 0.2.0 has it too.

**How it showed.** `WHERE kind = 'number' AND CAST(note AS INT) > 1` failed at a row whose `kind` was NULL. So did `WHERE name = 'Bergen' AND 100 / fare > 2`
after a left join, at a row without a match. Such a row has not passed the first condition, and DuckDB answers both.

**Cause.** `NULL AND x` needs `x` to choose between NULL and false, and a filter was evaluated as any other expression.

**Fix.** WHERE, ON and HAVING drop the row in both cases. So there, an AND does not compute its right side for a row whose left side is NULL, also within
OR and CASE. The guards that are repeated for a join's key or a subquery do the same, also for an AND within an OR.
In other expressions, including an aggregate's FILTER on the workers, a NULL decides nothing.

**What is left.** In a correlated subquery that is itself guarded, such an AND over the enclosing query's columns alone can be repeated in a later key.
So can an AND within a CASE, in any statement. There it can still fail behind a NULL, which counts among the cases of [bug 162](guards-of-a-sole-key.md).

**Test.** `guards` in `crates/programs/cli/tests/slt`.

**Cost.** None was measured. The evaluator differs only once an expression has failed. Workers of earlier versions read the same plans, but still fail for such a row.
