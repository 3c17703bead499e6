# A commit was called unmade because its table was moved

Bug 2727, found by an independent model tester of request records and late deliveries.

**How it showed.** A local Delta table was renamed just after a client's commit. The client reported a failure, and its retry published the rows again in a new table.

**Cause.** The step after the link failed, and a local table that was gone or replaced counted as proof that the commit had lost.

**Fix.** Only a conflict is such a proof. After a failure, the outcome is unknown.

**What remains.** The commit that creates a table has no UUID to miss, so the same pause and move can still have it called unmade.

**Test.** `a_commit_whose_table_is_moved_just_after_it_is_not_called_unmade` in `tools/reproductions/late_deliveries.py`.

**Cost.** A table that is removed just before the link also gives exit code 4.

What is left has an expected failure in `tools/reproductions/retry_limits.py`.
