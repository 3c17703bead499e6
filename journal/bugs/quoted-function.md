# A quoted `position` swapped its arguments

Bug 323, found by comparing statements with Spark and DuckDB.

**How it showed.** `"position"('l', 'hello')` gave 0, and not 3.

**Cause.** With its quotes, the name missed our definition, and DataFusion took it for `strpos`.

**Fix.** The binder drops the quotes of a function's name.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
