# Which row won a tie depended on the columns that were read

Bug 621, found by an independent model tester of changes to tables.

**How it showed.** A view kept one row of each key with `row_number()`. `SELECT *` of it gave one of two tied rows, and `SELECT id` the other, so archiving its rows and deleting them by id lost a row.

**Cause.** A window ordered peers by the columns that had survived pruning.

**Fix.** Translation gives each window that can tell peers apart all the columns of its FROM, in order. A column that can fail is replaced by those that it is computed from. See [resolving columns](../resolving-columns.md).

**Rejected.** Taking only the columns that the window's own SELECT uses costs less and repairs the view. But the same two statements with the view written out would still disagree.

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** `row_number`, `ntile`, `lag`, `lead`, `first_value` and its kin, ROWS frames and DISTINCT ON now read and shuffle every column of their FROM. A subquery that selects fewer columns avoids that.
