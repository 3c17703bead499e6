# Some subqueries that Spark answers are refused

Found while checking the fixes for 0.2.1.

**How it showed.** `(SELECT fare FROM trips t WHERE t.depot = d.depot ORDER BY fare LIMIT 1)` is refused with exit code 2. So are references to the
enclosing query below a set operation or an outer join, a correlated scalar subquery that has a GROUP BY, no aggregate or two levels of them, and a
subquery in an outer join's ON or in the argument of an aggregate in the client.

**Cause.** DataFusion runs a subquery only as a join, and knows no join for these.

**Fix.** None yet. [The fix of bug 126](bug-statements-that-datafusion-rejected.md) joins a filter's rows to the distinct outer values, but leaves the
operators above it to DataFusion. Each of those needs a rule of its own. That join is also not used if the enclosing rows come from a window, a
DISTINCT ON or an unsorted LIMIT, because computing them twice could give different rows.

**Test.** `a_correlated_subquery_may_have_any_form` in `tools/reproductions/sql.py`, which is expected to fail.

**Cost.** None.
