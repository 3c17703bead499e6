# `JOIN UNNEST … ON` was refused

Bug 1212, found by an independent model tester, in [the check of short queries](../sql-check-short-queries.md).

**How it showed.** Any condition but `true` was refused if the generator read the join's other side.

**Cause.** The join's condition was already used to pass the generator through DataFusion's planner.

**Fix.** It has both. An inner join filters the generated rows, and a left join is unnested as a correlated subquery is.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** A left join with a condition joins on the array. `USING`, and semi and anti joins, are still refused.
