# Valid statements failed with DataFusion's internal messages

Bug 126 of the audit of `bdc434ae`.

**How it showed.** A sorted union with a constant in one branch, a correlated aggregate whose key needed a cast or whose condition was not an
equality, and a correlated NOT IN ended with a dump of a plan, or with "No field named".

**Cause.** DataFusion moved the sort into the branches, and then rejected its own plan. Below an aggregation, it can turn only an equality of a bare
column into a join. Two casts of one column had one name.

**Fix.** Computed keys of such a sort or subquery are projected below it. For any other condition, the subquery's rows are first joined to the distinct
values of the outer columns. A function's name in a schema has a hash of its body. [A subquery that still cannot become a join](subqueries-without-a-join.md),
such as one that refers two levels up, runs as a nested loop.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** For a condition that is not an equality, the client computes the enclosing query's rows twice, and tests every pair of a distinct value
and a row.
