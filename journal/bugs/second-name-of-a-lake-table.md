# A lake table that was read under a second name was not checked

Bug 695, found by an independent tester of changes to tables, and by an independent tester who checked the known issues.

**How it showed.** Concurrent increments were lost if the source had `snapshot=main`, another spelling of the catalog, or a bind mount.

**Cause.** Paths and options were compared as text.

**Fix.** Every table with the UUID of the target is one of its names. All are opened as of one moment, and the commit checks what was read through each. See [the design](../lake-commits.md).

**Rejected.** Reading the target in place of every table with its UUID. A copy and an older version have that UUID too.

**Test.** `a_change_that_reads_the_main_branch_of_its_table_notices_a_rival` in `tools/reproductions/lake_commits.py`, and `a_merge_that_reads_its_iceberg_table_by_another_address_loses_no_update` in `tools/reproductions/lake_commits.py`, and `an_insert_that_reads_its_delta_table_through_a_bind_mount_adds_a_key_once` in `tools/reproductions/lake_commits.py`.

**Cost.** Names whose versions differ, such as an older version, are opened once more.
