# HAVING cannot read an alias and the column that it hides

Bug 513, which is open. Release 0.2.0 refuses this too.

**How it shows.** Under `SELECT upper(s) AS s, length(upper(s)) AS y … GROUP BY ROLLUP (2, 1)`, `HAVING s IS NOT NULL OR y IS NULL` is refused. So is `HAVING upper(s) > 'B' AND s IS NOT NULL`. Spark and DuckDB answer both.

**Cause.** Not traced. `s` alone is read as the alias. It is refused once the condition also has a key that is computed from the column `s`.

**Test.** The case of bug 513 in `tools/reproductions/sql.py`, which is expected to fail.

**Fix.** None was tried. It was found in the last review of the release.

**Cost.** None, as nothing has changed.
