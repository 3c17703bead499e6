# The files of `table get` could have both JSON and plain strings

Bug 432, found while checking the fixes for 0.2.1.

**How it showed.** After `table put` of a Parquet file with a JSON column, and an INSERT of a string that is not JSON, DuckDB could not read the output of `table get`.

**Cause.** The fix of [bug 426](table-get-with-mixed-types.md) compared Arrow's types, in which JSON is a string.

**Fix.** The marks JSON, BSON and ENUM are compared too.

**Test.** `the_files_of_a_table_have_the_same_types_after_an_insert` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** Such a table is rewritten, and its column loses the mark.
