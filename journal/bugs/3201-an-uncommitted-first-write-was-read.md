# A Delta table's first write was read before its commit

Bugs 3201 and 3332, found by testers.

**How it showed.** After a kill or Ctrl-C, a reader of the local folder got the uncommitted rows, and those of each further try.

**Cause.** The data folder came before `_delta_log`, and without that the reader takes the folder for plain files.

**Fix.** `_delta_log` is created and synced first. A reader refuses a folder whose log is empty. S3 has no empty folders, so there a reader
refuses a finished export below its path that is named like a data folder.

**Test.** `the_first_write_of_a_delta_table_is_not_read_before_its_commit` and its twin for S3 in `tools/reproductions/undone_writes.py`.

**Cost.** One sync for a new table. A failed creation may leave an empty `_delta_log`, which only another Delta write accepts. While a
job's files are still staged, the folder reads as an empty one.
