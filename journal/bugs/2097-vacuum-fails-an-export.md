# VACUUM failed an export that read its own table

Bug 2097, found by an independent model tester of lake tables.

**How it showed.** The export exited with 2 after its whole job, and said that another writer had changed the rows.

**Cause.** Only blind appends could be passed over, and VACUUM's commits are none.

**Fix.** Any statement passes over a commit that has no file, metadata or protocol.

**Test.** `vacuum_does_not_fail_an_export_that_reads_its_table` in `tools/reproductions/lake_definitions.py`.

**Cost.** None.
