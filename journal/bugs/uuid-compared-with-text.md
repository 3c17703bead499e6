# A UUID column never equalled its text

Bug 69 of the audit of `bdc434ae`.

**How it showed.** `WHERE id = '1571effb-facd-42a3-90e9-0af522e9b6c2'` found no row in a UUID column of Parquet or Iceberg.

**Cause.** Such a column is 16 bytes of BINARY, and the constant was compared as its 36 bytes of text.

**Fix.** Where BINARY is compared, joined or united with a text column or with a constant that has the form of a UUID, its values are checked
as they are read. One of 16 bytes that is not printable UTF-8 fails the query, and the message says what to write. About one random UUID in
a million is printable, so the mistake goes unseen only if every value that the query reads is such a one.

Two other fixes were rejected. Reading UUIDs as text would silently change `hex(id)`, and an INSERT or a join with a table that 0.2.0 stored
as BINARY. Refusing by the types alone, as a first fix did for constants, also refuses BINARY that holds text, which old writers produce.

**Test.** `a_uuid_column_is_not_compared_with_the_bytes_of_its_text` and `a_uuid_column_equals_a_column_of_its_text_or_is_refused` in
`crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Such a comparison does not prune by the binary column. It also fails on other values of 16 bytes, such as MD5 digests, unless the
text is cast to BINARY. Workers of 0.2.0 lack the function that checks, and fail such a job with an error that names it.
