# The data folder of a large Iceberg table in S3 was read as plain files

Bug 73 of the audit of `bdc434ae`.

**How it showed.** With 1,000 manifests, a path inside a Hadoop table was read with its deleted and overwritten rows, and was not refused.

**Cause.** Only the first page of the `metadata` folder was searched for a marker, and manifests, which sort first, did not count as one.

**Fix.** A manifest counts as a marker. If the first page has none and is not the last, the folder's snapshots are listed too.

**Test.** `an_iceberg_table_is_recognized_beyond_the_first_page_of_its_metadata` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** One more listing for a folder named `metadata` or `snapshot` that has over 1,000 other objects.
