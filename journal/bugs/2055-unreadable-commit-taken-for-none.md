# An unreadable Delta commit was taken for one without actions

Bug 2055, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** S3 refused to read one commit that a checkpoint covered. `job wait` then delivered an old job over a partition that a RESTORE had brought back, and exited with 0.

**Cause.** `actions_of` turned every error into a commit without actions. It was written for guesses about a table's writer, and safety checks came to use it.

**Fix.** It is deleted. The one reader of commits tells a file that does not exist from one that cannot be read, and its seven callers return the error. The same search
found an unreadable Iceberg metadata file taken for a damaged one, so that a folder's newer table was overlooked, and the errors of [bug 2250](2250-refused-listing-hides-a-table.md).

**Test.** `an_unreadable_commit_does_not_let_a_late_delivery_undo_a_rollback` in `tools/reproductions/lake_faults.py`.

**Cost.** A query that prunes by strings fails if commit 0 exists and cannot be read. It ran without that pruning before.
