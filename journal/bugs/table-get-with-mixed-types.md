# The files of `table get` could have different types for one column

Bug 426, found while checking the fixes for 0.2.1.

**How it showed.** After `table put` of a Parquet file with a column of the null type, and an INSERT, neither pyarrow nor DuckDB could read the output of `table get`. With INT96 or binary of a fixed size, pyarrow failed on some inserted values. With FLOAT16, it rounded them.

**Cause.** An upload stores a whole Parquet file as it is, and the export copied each file. Tidewater writes none of those types, and other readers take the types from the first file.

**Fix.** The client compares the types in the footers of a table's files, and has all of them rewritten if they differ. That covers tables which are already stored. The result of a query is not checked, since one writer made it.

**Test.** `the_files_of_a_table_have_the_same_types_after_an_insert` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** `table get` first reads the footer of each file, 16 at a time, unless there is only one. A rewrite is slower than a copy. Neither cost has been measured.
