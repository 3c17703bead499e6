# A UUID inside a struct was exported as bytes

Bug 791, found by an independent model tester of file formats.

**How it showed.** Nested JSON and durations lost their types too, and a duration its unit.

**Cause.** The stored type was in a field's metadata, which a query drops inside nested types.

**Fix.** A column's own metadata has an entry for each leaf's path. The writer annotates and checks each leaf, and units are compared leaf by leaf.

**Test.** `a_uuid_inside_a_struct_is_written_as_a_uuid` and `the_parts_of_nested_columns_keep_their_parquet_types` in `tools/reproductions/files.py`.

**Cost.** Spark needs a cast of nested UUIDs, as it does of columns. A new lake table still takes the plain type of a nested part.
