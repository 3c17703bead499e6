# A glob of a recovered table loaded no request ids

Bug 2661, found by an independent model tester of the operator's tools.

**How it showed.** After `table put t rescued/tables/t/*.parquet`, the retry of an old DELETE erased a later row. Below a folder such as `day=2027-01-09`, the table also gained a column.

**Cause.** The ids were looked for two folders above the path as given, and a path that does not exist had none. Only the folder of an export counted as a backup.

**Fix.** The ids are looked for above the folders of the listed files. A file or a glob in an export's folder is treated as that folder is.

**Test.** `a_recovered_table_that_is_loaded_by_a_glob_keeps_its_request_ids_and_columns` in `tools/reproductions/rescues.py`.

**Cost.** A local glob is listed twice.
