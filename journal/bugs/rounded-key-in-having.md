# HAVING could not repeat a rounded key that was named like its column

Bug 416, found by trying to break the fix of [bug 406](hidden-alias-in-having.md), which caused it. No release had it.

**How it showed.** `SELECT round(x, 0) AS x … GROUP BY ROLLUP (1) HAVING round(x, 0) > 9` was refused. It had been right, and Spark and DuckDB answer it.

**Cause.** The alias and the column give the same there, since a second call changes nothing and NULL stays NULL. The list of such calls was too short.

**Fix.** It now has `abs`, `round`, `floor`, `ceil`, `left`, `substr` from 1, and `%`, if their other operands are [numbers without a sign](negative-length-in-having.md). Those of `round` [may be negative](key-rounded-to-tens.md).

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** None. `coalesce(x, 0) AS x` stays refused, since its two readings differ in a total, even if the rest of the condition hides that.
