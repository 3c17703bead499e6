# An added Iceberg column was NULL in files that were imported later

Bug 740, found by an independent model tester of lake tables.

**How it showed.** After ADD COLUMN and `add_files`, the column had no values.

**Cause.** The name mapping was not extended.

**Fix.** The same commit extends it, with nested fields.

**Test.** `an_added_iceberg_column_is_read_from_files_imported_later` in `tools/reproductions/lakes.py`.

**Cost.** A name that the mapping gives to a dropped or renamed column is refused, since old files would fill the new column.
