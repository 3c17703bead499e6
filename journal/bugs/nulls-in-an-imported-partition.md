# NULLs in an imported Iceberg file were read as its partition's value

Bug 272, found while checking the fixes for 0.2.1.

**How it showed.** A file with 1 and NULL in the partition column gave one group, where PyIceberg reads two.

**Cause.** PyIceberg takes the partition from the file's bounds, which leave out NULLs. The partition's value was then used in place of the file's column.

**Fix.** If the manifest shows that the file has both values and NULLs in that column, the column is read from the file.

**Test.** `an_imported_iceberg_file_keeps_the_nulls_of_its_partition_column` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Such a file is not pruned by that column. Its entry in a request's fingerprint changes, so a retry of a request that an earlier release ran on the table is refused.
