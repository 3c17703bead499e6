# A filter on strings missed rows of a Delta table that `deltalake` converted

Bug 266, found while checking the fixes for 0.2.1.

**How it showed.** After `convert_to_deltalake`, `WHERE word > 'x'` did not find a string of 5,000 `z`.

**Cause.** As in [bug 264](long-strings-in-iceberg-bounds.md), the file's bounds were taken only from the row groups that have some.

**Fix.** The bounds of strings prune no file of a table whose commit 0 is a conversion by delta-rs. In other tables they prune only the files that are named like
`part-00000-…`, which pyarrow's are not.

[Bug 273](unrecognized-delta-conversions.md) covers the conversions that this did not recognize.

**Test.** `long_strings_are_not_pruned_from_a_delta_table` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** A query with a filter and a string column reads commit 0. For the files above, a worker reads the footer and prunes row groups. A retry may be refused as for bug 264.
