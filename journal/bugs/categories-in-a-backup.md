# Arrow could not read a table's backup as one dataset

Bug 792, found by an independent model tester of file formats.

**How it showed.** A file with a dictionary of 8 bits was beside files with 300 plain strings.

**Cause.** `table get` compared only the files' Parquet schemas before it copied them.

**Fix.** It compares the types that Arrow has recorded too, and rewrites the files if they differ.

**Test.** `what_table_get_writes_is_one_dataset_to_arrow` in `tools/reproductions/files.py`.

**Cost.** It reads each footer to its end.
