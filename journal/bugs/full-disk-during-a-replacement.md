# A disk that filled during a replacement counted as a bad argument

Bug 1085, found by an independent model tester of recorded histories.

**How it showed.** The command exited with 2, and advised a Delta table. So did `--report`, without the advice.

**Cause.** The fix of bug 915 covered only the first check of an output.

**Fix.** One function turns an error on a user's path into a failure.

**Test.** `a_full_disk_is_no_bad_argument_at_any_step_of_a_replacement` in `tools/reproductions/outcomes.py`.

**Cost.** None.
