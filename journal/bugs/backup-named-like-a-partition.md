# A backup in a folder named `day=…` gains a column

Bug 1160, found by an independent model tester of the operator's tools. It is open, and is what [bug 946](backup-below-a-dated-folder.md) left.

**How it showed.** `table get t backups/t/day=2027-01-09` and then `table put` of that folder added `day`.

**Cause.** The folder looks exactly like one partition of an export, whose column must be kept.

**Fix.** None was built. `table get` would have to mark its folder, which would not help earlier backups. Name the last folder without `=`.

**Test.** The case of this number in `tools/reproductions/restoring.py`, which is expected to fail.
