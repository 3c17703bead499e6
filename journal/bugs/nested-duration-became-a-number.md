# A nested duration became a number in a small save or a restore

Bug 960, found by an independent model tester of the operator's tools.

**How it showed.** Two days were the BIGINT 172800000000. After an INSERT, the backup could not be put.

**Cause.** The reader restored a duration by its column's name, and not within a nested type.

**Fix.** It restores each part by its path.

**Test.** `a_nested_duration_survives_a_small_save_and_a_restore` in `tools/reproductions/files.py`.

**Cost.** None.
