# An Iceberg folder with two histories was read at the old one

Bug 67 of the audit of `bdc434ae`.

**How it showed.** After a table was dropped and created again, or was registered in another catalog, its folder gave the old table or an
old version.

**Cause.** The metadata file with the highest number was taken as current unless the first or the last number was tied, but a new history
starts again at a lower number.

**Fix.** The folder is refused if it has both kinds of name. It is also refused if its first file, or one at a tie or a gap in the numbers,
belongs to another table or was written after the last.

**Test.** `an_iceberg_folder_with_two_histories_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Opening a table by its folder reads at least two more metadata files. A folder with two histories is refused even if the new one
has the highest number, until the old files are removed. Its catalog or a metadata file still names it.
