# `partitions(t)` did not count as a read of the table

Bug 702, found by an independent tester of changes to tables.

**How it showed.** Two INSERTs that each added the missing days added them twice.

**Cause.** The function becomes a list of values, so the plan had no scan.

**Fix.** It counts as a read of all files, under any name of the table.

**Test.** `two_loads_of_the_missing_partitions_add_them_once` in `tools/reproductions/lake_commits.py`.

**Cost.** Such an INSERT starts again after any change that is no blind append.
