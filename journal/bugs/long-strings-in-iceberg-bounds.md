# A filter on strings missed rows of a table that PyIceberg wrote

Bug 264, found while checking the fixes for 0.2.1.

**How it showed.** PyIceberg appended `a` and a string of 5,000 `z` in two row groups. `WHERE word > 'x'` found nothing, with exit code 0.

**Cause.** pyarrow writes no bounds for a row group whose least or greatest value has over 4 KiB. PyIceberg takes a file's bounds from the row groups that have
some, so the manifest's bounds do not cover the file, and the file was pruned.

**Fix.** The bounds of strings prune a file only if it has one row group, or is named as Iceberg's Java library names the files that it writes. That library
takes the bounds while it writes. A manifest does not name a file's writer in any other way.

**Test.** `long_strings_are_not_pruned_from_an_iceberg_table` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A worker reads the footer of each other file, and prunes its row groups. If the table has changed since a request ran, its retry by this release may count
as another request, because fewer files are pruned. It is then refused.
