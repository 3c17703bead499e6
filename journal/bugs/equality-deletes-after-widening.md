# Equality deletes were missed after a partition column was widened

Bug 70 of the audit of `bdc434ae`.

**How it showed.** After a partition column went from INT to BIGINT, each upsert of an older row counted twice.

**Cause.** A file's deletes were found by its partition as each manifest typed it, and an int did not equal a long.

**Fix.** Partition values are promoted to long or to double before they are compared.

**Test.** `equality_deletes_apply_after_a_partition_column_is_widened` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** None.
