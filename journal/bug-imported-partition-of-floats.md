# An imported Iceberg partition column of floats was NULL

Bug 77 of the audit of `bdc434ae`.

**How it showed.** A FLOAT, DOUBLE or BINARY partition column was NULL in every row of the files that had been imported from a Hive table.

**Cause.** Values of these types were left to be read from the data file, which does not have the column.

**Fix.** They are passed to the workers as text, like the others. A value that has no exact text is still read from the file, but the table
is refused if that file may be an imported one.

**Test.** `imported_iceberg_partitions_of_floats_and_bytes_have_their_values` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A table is refused if it has a name mapping, and a file has both a partition value with no exact text, such as bytes that are not
UTF-8, and no statistics of that column.
A request id that 0.2.0 used no longer matches a table with such a partition column if the table has a name mapping or no statistics of the
column, because partition values are part of the input's identity. In other tables these values are still read from the files, which
`iceberg_partitions_of_floats_are_read_from_the_files_that_hold_them` tests.
