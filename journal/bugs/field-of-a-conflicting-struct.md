# A struct's field was NULL where another file had no struct

Bug 78 of the audit of `bdc434ae`.

**How it showed.** If `s` was a struct in one Parquet file, and a map, a list or text in another, `s.x` was NULL in the other file's rows.

**Cause.** Any two nested types were merged without a conflict, and a conflict on `s` did not apply to `s.x`.

**Fix.** A struct conflicts with every other type but NULL, and the conflict applies to its fields. Workers make the same check in the files
that the client has not seen. A column whose own name has a dot is not affected.

**Test.** `a_field_cannot_be_read_if_its_struct_is_something_else_in_another_file` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** Such queries now fail, as docs/guide/input.md says.

Stating the field's type with `types` does not remove that conflict.

The `columns` of an explicit list at first escaped the check, because the client reads no footer for them. The plan now names them in its existing
list of stated columns, and the workers check every file. If a listed column has a dot of its own, as `price.usd`, and a file has only `price`, the
query fails unless `price` is listed too. The test is `a_field_of_an_explicit_list_cannot_be_read_if_its_struct_is_something_else`.
