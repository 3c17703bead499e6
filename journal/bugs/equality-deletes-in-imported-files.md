# Equality deletes were missed in imported files

Bug 71 of the audit of `bdc434ae`.

**How it showed.** In a partitioned table that was migrated from Hive and then upserted, the deleted rows were counted.

**Cause.** Every column of a delete's key was read from the data file. An imported file lacks its partition column, and an older file lacks
a column that has an initial default, so those were NULL.

**Fix.** A key's partition columns take the file's partition values, as the query's columns do. A key with an initial default is refused
if the file may lack it.

**Test.** `equality_deletes_apply_to_a_key_that_is_not_in_the_data_file` and
`equality_deletes_apply_to_a_key_with_a_default_that_the_files_hold` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A table is refused if equality deletes on a column with an initial default apply to a file that has no statistics of that column.
The rest of the fix is in the workers.
