# A stray END dropped the rest of a statement

Bug 326, found by comparing statements with Spark and DuckDB.

**How it showed.** After one `END` too many, as in `WHERE CASE … END END AND b > 5 GROUP BY k`, the rest of the statement was ignored. It is now a syntax error.

**Cause.** The parser stops at `END`, which closes a block of statements in other dialects.

**Fix.** The whole text must have been parsed.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
