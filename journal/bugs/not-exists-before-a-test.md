# NOT bound too tightly before EXISTS

Bug 253, found by comparing random conditions with DuckDB.

**How it showed.** `WHERE NOT EXISTS (…) IS NOT DISTINCT FROM flag` lost the rows whose `flag` was NULL. `IS NULL`, `IN`, `BETWEEN` and `<` after
`NOT EXISTS (…)` could be wrong too.

**Cause.** The parser reads `NOT EXISTS (…)` as one operand. In SQL, NOT applies to the whole test that follows it.

**Fix.** After parsing, the NOT is moved above such tests, unless parentheses hold it.

**Test.** `crates/programs/cli/tests/slt/subqueries.slt`.

**Cost.** None.
