# The default of `lag` is refused beside unrelated seconds

Bug 413, which is open. It was found by trying to break the fix of [bug 402](bug-default-of-extracted-seconds.md), which caused it.

**How it shows.** `SELECT lag(n, 1, 0.5) OVER (…), extract(second FROM t)` is refused for an integer `n`. Spark rounds the default to 0, as we did, and DuckDB to 1.

**Cause.** The refusal knows only that the statement extracts seconds somewhere.

**Why it is open.** A narrower one must follow the seconds through aliases, subqueries and unions, and each path that it missed would be a wrong answer.
Bug 402 was one, so its fix stays.

**Test.** `a_default_is_rounded_beside_unrelated_seconds` in `tools/reproductions`, which is expected to fail.
