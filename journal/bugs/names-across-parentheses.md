# Two kinds of name are not found across parentheses

Bug 414. It was found by comparing statements with Spark and DuckDB, which answer both.

**How it showed.** `… GROUP BY k HAVING EXISTS (SELECT 1 FROM u WHERE y < max(t.x))` was refused, and so was `(SELECT k FROM t) ORDER BY x`.

**Cause.** An aggregate belonged to the query in which it was written. A query in parentheses showed ORDER BY only its results.

**Fix.** The binder moves an aggregate to the innermost query whose columns it reads, and the subquery reads it like any other outer column. Parentheses around a bare SELECT are dropped.

A binder that builds the typed plan directly, without DataFusion's planner, was the first plan for this bug and for 230 and 402. It was not built. Neither of those two is about names,
and it would have had to repeat the 900 lines that record where Spark and DuckDB match keys of grouping sets differently.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`, and `names_are_found_across_parentheses` in `tools/reproductions`.

**Cost.** Such an aggregate is still refused if it has a subquery of its own.
