# An imported Iceberg partition column of floats was NULL

Bug 77 of the audit of `bdc434ae`.

**How it showed.** A FLOAT, DOUBLE or BINARY partition column was NULL in every row of the files that had been imported from a Hive table.

**Cause.** Values of these types were left to be read from the data file, which does not have the column.

**Fix.** They are passed to the workers as text, like the others. A value that has no exact text is still read from the file, but the table
is refused if that file lacks the column. The first fix looked only in tables with a name mapping, so a BINARY or UUID partition was still NULL
in an added file that has field ids. The second let the file's Hive folder stand in for the column while it looked, so the column was still NULL in a
file below a folder such as `p=%FF`.

**Test.** `imported_iceberg_partitions_of_floats_and_bytes_have_their_values` and
`an_iceberg_partition_of_bytes_is_not_null_in_a_file_with_field_ids` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A table is refused if an imported file's partition value has no exact text, such as bytes that are not UTF-8. To find out, the
client reads the first rows of each file that has such a value and no statistics of that column.
A request id that 0.2.0 used no longer matches a table with such a partition column if the table has a name mapping or no statistics of the
column, because partition values are part of the input's identity. In other tables these values are still read from the files, which
`iceberg_partitions_of_floats_are_read_from_the_files_that_hold_them` tests.
