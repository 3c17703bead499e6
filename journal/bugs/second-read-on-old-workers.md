# Workers of 0.3.0 broke a tie differently for a new client

Bug 1104, found by an independent model tester of the fixes to input.

**How it showed.** A window picked another row if the statement parsed a CSV column.

**Cause.** The fix of bug 927 read the column again under a prefixed name, which 0.3.0 took for a missing column.

**Fix.** Both reads have the column's own name, which 0.3.0 understands. [One type for each column](../one-type-for-a-column.md) has the model.

**Test.** `old_workers_break_a_tie_by_a_parsed_column` in `tools/reproductions/passed_values.py`.

**Cost.** None.
