# `--replace-partitions` deleted live files of Delta, Hudi and Structured Streaming tables

Bug 6 of the audit of `bdc434ae`.

**How it showed.** The command exited with 0, and the table could no longer be read, because its metadata listed files that were gone.

**Cause.** The writer skipped hidden names, never looked above the output, and took an error in listing `_delta_log` for "not a table".

**Fix.** The writer looks for the reader's markers in the output and above it before the job, and again under the lock for each partition that it will
replace. A marker that cannot be looked up is an error. A partition that has folders in it is not replaced.

**Test.** `the_partitions_of_a_table_format_are_not_replaced` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Such folders are refused. A few lookups for each replaced partition.
