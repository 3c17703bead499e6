# A table that had moved from Delta to Iceberg was still read as Delta

Bug 68 of the audit of `bdc434ae`.

**How it showed.** After a migration in place, queries saw the table as it was on the day of the migration.

**Cause.** Every folder with both a Delta log and Iceberg metadata was taken for a UniForm table.

**Fix.** Such a folder is read as Delta only if the table enables UniForm for Iceberg, or if an option chooses the format.

**Test.** `a_folder_of_both_formats_is_read_as_delta_only_with_uniform` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Other folders with both kinds of metadata now need `format`. Opening a Delta table takes one more listing.
