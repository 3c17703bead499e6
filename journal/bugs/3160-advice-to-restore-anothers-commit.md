# The check after a Delta commit advised undoing another client's commit

Bug 3160, found by an independent model tester of the latest fixes.

**How it showed.** A client was paused just after its commit, the table was archived, and a successor reached the same version. The error said to RESTORE the successor, which removed a confirmed row.

**Cause.** [The check](3039-commit-into-a-successors-log.md) compared only the version before, and never read its own.

**Fix.** It advises or deletes only if that version has its own id. Otherwise it says that the outcome is unknown.

**Test.** `a_commit_that_has_moved_with_its_table_gets_no_advice_to_restore_the_successor` in `tools/reproductions/lake_restores.py`.

**Cost.** One read, once the log is seen to be another.
