# A file that Databricks had removed was read

Bug 790, found by an independent model tester of the known issues.

**How it showed.** An overwritten partition kept its old rows.

**Cause.** Markers were read only beside a file that Databricks had named.

**Fix.** They are read wherever the listing has seen one, or could not have.

**Test.** `a_file_that_databricks_has_removed_is_not_read` in `tools/reproductions/files.py`.

**Cost.** A glob of local files lists each of its folders once more.
