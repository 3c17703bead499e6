# A recursive glob of one backup added a column

Bug 1424, found by an independent model tester of the last fixes.

**How it showed.** `table put r 'day=1/**/*.parquet'` added the column `day`, and `day=1/*.parquet` did not.

**Cause.** The fix of bug 1160 took the backup's folder to be the path without its last part.

**Fix.** It also leaves out `**`.

**Test.** `a_recursive_glob_of_one_backup_adds_no_column` in `tools/reproductions/restoring.py`.

**Cost.** None.
