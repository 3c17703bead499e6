# An unused column failed a window until the cluster was finalized

Bug 953, found by a model tester of the fix of bug 621, which caused it.

**How it showed.** A `row_number` query of 0.3.0 failed at a late bad value in a CSV column that it did not name.

**Cause.** The list of columns that only break ties was a field of format 13, which a plan in format 12 leaves out.

**Fix.** Each such column is a marked entry in the list of notations, which format 12 has. The field is gone.

**Test.** `a_window_that_worked_before_works_until_the_upgrade_is_finalized` in `tools/reproductions/column_names.py`.

**Cost.** Workers of 0.3.0 ignore the mark, and still fail at such a value. So upgrade the workers before the clients.
