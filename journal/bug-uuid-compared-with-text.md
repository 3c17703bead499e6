# A UUID column never equalled its text

Bug 69 of the audit of `bdc434ae`.

**How it showed.** `WHERE id = '1571effb-facd-42a3-90e9-0af522e9b6c2'` found no row in a UUID column of Parquet or Iceberg.

**Cause.** Such a column is 16 bytes of BINARY, and the constant was compared as its 36 bytes of text.

**Fix.** Comparing BINARY with a constant that has the form of a UUID is refused, and the message gives the binary constant to write.
Reading UUIDs as text was rejected: it would silently change `hex(id)`, and an INSERT or a join with a table that 0.2.0 stored as BINARY. A
comparison with a text column, as in a join, is still byte for byte, because the planner cannot tell a UUID from other BINARY.

**Test.** `a_uuid_column_is_not_compared_with_the_bytes_of_its_text` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A BINARY column that holds UUIDs as text now needs `CAST('...' AS BINARY)` on such a constant.
