# PIVOT after a join pivoted only the last table

Bug 628, found by an independent model tester of query plans.

**How it showed.** `a NATURAL JOIN b PIVOT (…)` became a cross join.

**Cause.** The parser attaches PIVOT to the last table.

**Fix.** It is refused after a join without a condition, as it is after ON.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** Such a query needs a subquery.
