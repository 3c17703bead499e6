# Parsing a column changed the winner of a tie

Bug 927, found by an independent model tester of the SQL fixes.

**How it showed.** A window or a limit over a CSV file kept another row if the query also had `to_date(day, …)`.

**Cause.** That call makes the column text, which sorts in another order than its dates.

**Fix.** Ties read such a column a second time, in its usual type. See [breaking ties](../breaking-ties.md).

**Test.** `the_same_row_wins_a_tie_whether_or_not_a_column_is_parsed` in `tools/reproductions`.

**Cost.** The column is parsed twice.
