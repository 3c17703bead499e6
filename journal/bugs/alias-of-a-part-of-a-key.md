# An alias lost to a column that was only a part of a key

Bug 403, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT upper(s) AS s … GROUP BY 1 HAVING s = 'A'` was refused, because `s` "must be in GROUP BY". Spark and DuckDB answer it,
and an alias is documented to win where the column is not grouped by.

**Cause.** A column counted as grouped by if any key read it.

**Fix.** A computed key counts only for an expression that contains it. A column that is inside such a key or an aggregate keeps its meaning.
This also corrects `HAVING k = 2` for the merged column of a full join that was grouped by `a.k, b.k, k + 1`, which read the column.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None. An expression that uses one name both inside the key and for the alias, or that swaps the key's terms, is still refused: Spark and DuckDB read it differently.
