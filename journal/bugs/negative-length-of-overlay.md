# `overlay` with a negative length repeated characters

Bug 320, found by comparing statements with Spark and DuckDB.

**How it showed.** `overlay('hello' PLACING 'X' FROM 2 FOR -1)` gave `'hXhello'`, where Spark and DuckDB give `'hXllo'`.

**Cause.** DataFusion follows PostgreSQL, which continues from before the position.

**Fix.** A negative length stands for that of the replacement.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
