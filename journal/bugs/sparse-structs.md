# Copying a JSON file of sparse structs ran out of memory

Bug 1040, found by the model that fixed [bug 836](absent-json-fields.md), by looking for the same mistake elsewhere.

**How it showed.** `SELECT *` of rows with 20 events, each of which has one of 200 keys, killed each task on workers of 64 MiB.

**Cause.** The scan sized a batch by its text, although every struct has all its fields. And the Parquet library does not count the levels of open pages, which are nearly all that such a leaf has.

**Fix.** A batch counts each object as its whole struct. The writer adds an estimate of the levels to its row group, and counts a footer entry for each leaf.

**Test.** `a_json_file_of_sparse_structs_fits_in_a_task` in `tools/reproductions/limits.py`.

**Cost.** Row groups with nested columns are somewhat shorter.

**What failed.** Fixing only the scan, which was the first guess, still crashed in the writer.
