# An alias beside a subquery is refused if a key has another subquery

Bug 512. The fix of [bug 419](alias-inside-a-key.md) caused it, and stays, because that bug gave wrong answers.

**How it shows.** `SELECT n AS a, n > (SELECT avg(n) FROM t) AS big … GROUP BY ROLLUP (big, a) HAVING a > 0 AND sum(v) > (SELECT min(v) FROM t)` is refused. It had been right, and Spark and DuckDB answer it.

**Cause.** A subquery gets new ids each time it is bound, so the check cannot compare it with a key's. It assumes that any expression with the alias and a subquery forms that key.

**Fix.** The subqueries are compared as they are written.

**Test.** The case of bug 512 in `tools/reproductions/sql.py`.

**Cost.** None.
