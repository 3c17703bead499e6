# HAVING cannot read an alias and the column that it hides

Bug 513. Release 0.2.0 refuses this too.

**How it shows.** Under `SELECT upper(s) AS s, length(upper(s)) AS y … GROUP BY ROLLUP (2, 1)`, `HAVING s IS NOT NULL OR y IS NULL` is refused. So is `HAVING upper(s) > 'B' AND s IS NOT NULL`. Spark and DuckDB answer both.

**Cause.** Whether `s` meant the alias or the column was decided once for the whole condition. A key in one term made it the column in all.

**Fix.** If that leaves a column outside every key, the terms of AND and OR are bound one by one.

**Test.** The case of bug 513 in `tools/reproductions/sql.py`.

**Cost.** None. Only conditions that were refused are bound again.
