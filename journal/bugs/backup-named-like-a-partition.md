# A backup in a folder named `day=…` gained a column

Bug 1160, found by an independent model tester of the operator's tools. It is what [bug 946](backup-below-a-dated-folder.md) left.

**How it showed.** `table get t backups/t/day=2027-01-09` and then `table put` of that folder added `day`.

**Cause.** The folder looked exactly like one partition of an export, whose column must be kept.

**Fix.** `table get` starts the id in each file's name with eight fixed digits, and `table put` takes no column from a folder that holds only such files.
A mark in the footer would end the byte-for-byte copy, a marker file would be lost by `cp *.parquet`, and S3 has no extended attributes.

**Test.** `a_backup_in_a_folder_named_by_its_day_has_the_tables_columns` in `tools/reproductions/restoring.py`.

**Cost.** Only 32 bits of a name tell two backups' files apart. A backup that 0.3.0 wrote has the same kind of names and files as its partitions, so nothing can tell
them apart: rename its folder before `table put`.
