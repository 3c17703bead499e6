# A Parquet file of another table was counted among many files

Bug 74 of the audit of `bdc434ae`.

**How it showed.** In a table of more than 512 objects or 10,000 files, a file with no column in common with the others added its rows, with
NULL in every column.

**Cause.** Only the client checked that Parquet files are related, and it sees only a sample of them.

**Fix.** If the sample leaves files out, the plan lists the table's columns in the field that already does so for CSV, and the workers check
each file against it. Lake tables and explicit lists are not checked.

**Test.** `a_file_of_another_table_is_refused_even_if_the_client_has_not_seen_it` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** The plan of a large table names all its columns. No format changes: workers of 0.2.0 ignore the list, and clients of 0.2.0 send
none.
