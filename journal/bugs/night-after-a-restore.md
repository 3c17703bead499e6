# After a RESTORE, a night skipped its refund and its merge

An independent model tester of the examples suspected it.

**How it showed.** The scans were restored to their version before a night, and `night.sh` ran again. It exited with 0, and had neither refunded nor merged.

**Cause.** A table keeps its request ids across a RESTORE, as it must, or a late retry would undo the operator's decision.

**Fix.** The script notes the table's version at each of the two steps. If the history has a later RESTORE, it refuses the night until `UNDONE_STEPS` says which steps to repeat.

**What was rejected.** Repeating them after any RESTORE would refund twice if the restored version has the refund. The history names neither the restored version nor a commit's request id.

**Test.** `a_night_that_a_restore_has_undone_is_not_skipped` in `tools/reproductions/example_pipeline.py`.

**Cost.** One `DESCRIBE HISTORY` in each run. A night that only the earlier script has run has no notes, so its refund is still skipped.
