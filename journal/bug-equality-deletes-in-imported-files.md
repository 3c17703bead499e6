# Equality deletes were missed in imported files

Bug 71 of the audit of `bdc434ae`.

**How it showed.** In a partitioned table that was migrated from Hive and then upserted, the deleted rows were counted.

**Cause.** Every column of a delete's key was read from the data file. An imported file lacks its partition column, and an older file lacks
a column that has an initial default, so those were NULL.

**Fix.** A key's partition columns take the file's partition values, as the query's columns do. A key with an initial default is refused.

**Test.** `equality_deletes_apply_to_a_key_that_is_not_in_the_data_file` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A table with equality deletes on a column that has an initial default is refused. The rest of the fix is in the workers.
