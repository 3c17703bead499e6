# OPTIMIZE did not compact a table partitioned by day(at)

Bug 755, found by an independent model tester of lake tables.

**How it showed.** It left as many files as it found, and rewrote them all again the next time.

**Cause.** Files were grouped by the values of partition columns, and a transform is none.

**Fix.** For OPTIMIZE, the manifests give each file's spec and whole partition, by which files are grouped and ordered. It stays out of the files' partition values, since those are part of a request's digest.

**Test.** `optimize_compacts_an_iceberg_table_with_a_partition_transform` in `tools/reproductions/lakes.py`.

**Cost.** OPTIMIZE reads the manifests once more.
