# A negative position was a constant

Bug 356, found by comparing statements with Spark and DuckDB.

**How it showed.** `ORDER BY -1` and `GROUP BY -1` took -1 for a constant. They are now refused, as in Spark and DuckDB.

**Cause.** Only a number without a sign was taken for a position.

**Fix.** A negative integer is a position that is out of range.

**Test.** `clauses` in `crates/programs/cli/tests/slt`.

**Cost.** None.
