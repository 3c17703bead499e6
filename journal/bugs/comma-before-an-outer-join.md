# `FROM a, b RIGHT JOIN c` silently differed from Spark

Found while checking the fixes for 0.2.1.

**How it showed.** Each row of `c` without a match appeared once for each row of `a`, and in Spark only once.

**Cause.** In the SQL standard and in DuckDB, a comma binds less tightly than JOIN. In Spark they bind alike.

**Fix.** A RIGHT or FULL JOIN after a comma is refused, like other text that the two read differently. Other joins give the same rows either way, unless they [name a column before the comma](names-across-a-comma.md).

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** That form is refused with exit code 2. CROSS JOIN or parentheses say which is meant.
