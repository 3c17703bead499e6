# Two kinds of name are not found across parentheses

Bug 414, which is open. It was found by comparing statements with Spark and DuckDB, which answer both.

**How it shows.** `… GROUP BY k HAVING EXISTS (SELECT 1 FROM u WHERE y < max(t.x))` is refused, and so is `(SELECT k FROM t) ORDER BY x`.

**Cause.** An aggregate belongs to the query in which it is written. A query in parentheses shows ORDER BY only its results.

**Fix.** None was tried. Neither gives a wrong answer, and each needs a new rule in the binder.

**Test.** `names_are_found_across_parentheses` in `tools/reproductions`, which is expected to fail.

**Cost.** None, as nothing has changed.
