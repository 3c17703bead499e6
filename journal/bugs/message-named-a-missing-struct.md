# A refusal spoke of a struct that no file had

Found while checking the fixes for 0.2.1.

**How it showed.** The sampled Parquet files had a flat column `"a.b"`, and another file had only a number `a`. A query of `"a.b"` failed, and said that `a` is
"a struct in the table".

**Cause.** The plan does not tell a worker whether a dotted name is a field or a flat column. The refusal is right for a field, which would otherwise be NULL.

**Fix.** The message gives both meanings, and the option `schema_files=all`, with which the flat column is read.

**Test.** `a_field_cannot_be_read_if_its_struct_is_something_else_in_another_file` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** None.
