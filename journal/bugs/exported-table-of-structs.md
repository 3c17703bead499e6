# The files of a table that came from structs disagreed after an insert

Bug 289, found while checking the fixes for 0.2.1.

**How it showed.** A Parquet file with a struct `s` was stored by `table put`, and had an insert. The folder from `table get` then had the struct in one file and a column
`"s.x"` in the other, so queries of that field and `table put` [refused it](column-with-a-dot-hid-a-field.md). `recover` exports the same files.

**Cause.** The table's columns are the struct's fields, and an insert writes those. But `table put` copied the file as it was.

**Fix.** A file that has a struct is rewritten, as it already was under Hive-style folders or in S3.

**Test.** `a_table_that_came_from_structs_can_be_read_from_its_files_after_an_insert` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** `table put` of such files is slower, and `table get` gives the fields as columns, and no longer the struct. A table that was stored earlier
keeps its files: compact it before `table get`, or store its exported files one by one.
