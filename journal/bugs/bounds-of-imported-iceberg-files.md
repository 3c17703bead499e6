# A filter missed the rows of files that were imported into an Iceberg table

Bug 265, found while checking the fixes for 0.2.1.

**How it showed.** Spark's `add_files` imported a file with timestamps in milliseconds. Grouping by the column gave the right times, but a filter on them found no rows.

**Cause.** An import copies the bounds from the file's footer, in the file's own unit and scale. They were read in the table's, so 2027 became January 1970.

**Fix.** An imported file has no bounds. A manifest does not say which files were imported, so that is assumed of each file of a table with a name mapping, which
every import sets, unless the file is named as Iceberg's Java library or PyIceberg names its own.

**Test.** `the_bounds_of_an_imported_iceberg_file_prune_no_rows` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Imported files are pruned only by identity partitions. A worker reads the footers of the others, and prunes their row groups. A retry may be refused
[as for bug 264](long-strings-in-iceberg-bounds.md).
