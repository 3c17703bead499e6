# A commit was called unmade because its table was moved

Bug 2727, found by an independent model tester of request records and late deliveries.

**How it showed.** A local Delta table was renamed just after a client's commit. The client reported a failure, and its retry published the rows again in a new table.

**Cause.** The step after the link failed, and a local table that was gone or replaced counted as proof that the commit had lost.

**Fix.** Only a conflict is such a proof. After a failure, the outcome is unknown.

**The commit that creates a table** has no UUID to miss, and was fixed later. If its put fails on a file system, it is now treated like a creation in a catalog that can rename tables: it is not
sent again, and its outcome is unknown unless the table has it. So a first commit on a full disk exits with 4. The test is `a_first_commit_whose_table_is_moved_just_after_it_is_not_called_unmade`.

**Test.** `a_commit_whose_table_is_moved_just_after_it_is_not_called_unmade` in `tools/reproductions/late_deliveries.py`.

**Cost.** A table that is removed just before the link also gives exit code 4.
