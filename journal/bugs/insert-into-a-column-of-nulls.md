# One INSERT made a table with an all-NULL column unreadable

Bug 10 of the audit of `bdc434ae`.

**How it showed.** After `table put` of a Parquet file with a column of the null type, an INSERT succeeded, and every later read of that column
failed.

**Cause.** The table's schema kept the null type, but an insert writes such a column as an INT, and the reader refuses a file that disagrees with its
table.

**Fix.** An upload records the column as an INT, which is what DESCRIBE called it already. A client that opens a table of 0.2.0 converts its schema in
the same way, so tables that were unreadable can be read again. An insert casts to the schema that the client opened, so its files agree with it.

**Test.** `a_column_of_the_null_type_takes_inserts` in `crates/programs/cli/tests/commands/tables.rs`.

**Cost.** Such a column of a cluster table is now an INT in expressions too, so `coalesce(note, 'none')` needs a cast.
