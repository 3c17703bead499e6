# A late result undid a later RESTORE

Bug 1088, found by an independent model tester of the fixes to exports.

**How it showed.** `job wait` exited with 0, and replaced the restored rows.

**Cause.** A RESTORE adds files with their old times and labels.

**Fix.** Any change by another engine to the job's partitions since it began stops the delivery.

**Test.** `a_late_result_does_not_undo_a_later_restore` in `tools/reproductions/late_results.py`.

**Cost.** None.
