# Some subqueries that Spark answers were refused

Bug 161, found while checking the fixes for 0.2.1.

**How it showed.** `(SELECT fare FROM trips t WHERE t.depot = d.depot ORDER BY fare LIMIT 1)` was refused with exit code 2. So were references to the
enclosing query below a set operation or an outer join, or from two levels down, a correlated scalar subquery that has a GROUP BY, no aggregate or two
levels of them, and a subquery in an outer join's ON or in the argument of an aggregate in the client. The documents made no such exceptions.

**Cause.** DataFusion runs a subquery only as a join, and knows no join for these.

**Fix.** If DataFusion cannot plan a statement, its correlated subqueries become nested loops, and if that is not enough, all of them do. A loop puts each
distinct combination of the outer values into the subquery as constants, and runs it for the rows that pass its guards. That needs no rule for each
operator. A statement that could be planned before has the same plan. An aggregate of outer columns alone is still refused: the standard gives it to the
enclosing query, and a loop would not.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`, and `a_correlated_subquery_may_have_any_form` in `tools/reproductions/sql.py`.

**Cost.** A loop plans and scans once for each distinct value in each batch, so it suits thousands of values and not millions. A statement with a subquery
in the client is planned once more.
