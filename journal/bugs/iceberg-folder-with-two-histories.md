# An Iceberg folder with two histories was read at the old one

Bug 67 of the audit of `bdc434ae`.

**How it showed.** After a table was dropped and created again, or was registered in another catalog, its folder gave the old table or an
old version.

**Cause.** The metadata file with the highest number was taken as current unless the first or the last number was tied, but a new history
starts again at a lower number.

**Fix.** The folder's first file is read, and those at a tie, at a gap in the numbers, or where the kind of name changes. The folder is refused
if one of them was written after the last and is not its ancestor, or belongs to another table and is not older than the last one's table.
A first fix refused every folder with both kinds of name or two tables, and so also those whose new history had overtaken the old.

**Test.** `an_iceberg_folder_with_two_histories_is_refused` and `an_iceberg_folder_whose_last_version_is_certain_is_read` in
`crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Opening a table by its folder reads at least two more metadata files. A refused table can be named by its catalog or by a metadata file.

Release 0.3 replaced these rules: [a folder needs a pointer to its current version](../committed-files.md).
