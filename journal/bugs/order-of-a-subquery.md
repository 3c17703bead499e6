# The ORDER BY of a CTE or a subquery was dropped under an outer LIMIT

Bug 14 of the audit of `bdc434ae`.

**How it showed.** `SELECT * FROM (... ORDER BY x) LIMIT n` returned other rows than the first n, on the workers and in the client.

**Cause.** DataFusion's SQL planner drops every sort in a subquery that has no LIMIT within that subquery.

**Fix.** That rule is off. A pass of our own, which sees the whole statement, drops only the sorts whose order cannot show in the result, so
aggregations above them still run on the workers.
A window function without an ORDER BY also sees its subquery's order.

A filter or a projection with a subquery runs as a join, and at first still lost the order. The sort's keys are now carried up as further columns, and
the rows are sorted above that join.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** A statement that returns the rows of an ordered subquery now sorts them. Below such a window, that sort cannot spill.
