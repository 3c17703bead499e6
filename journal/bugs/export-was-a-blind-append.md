# An export that read its Delta table was logged as a blind append

Bug 704, found by an independent tester of changes to tables.

**How it showed.** A DELETE committed over an export that had copied its rows, and a copy stayed.

**Cause.** Every appending export said `isBlindAppend`, and checked nothing.

**Fix.** An export whose query reads the table is not blind, and commits only over blind appends. `job wait --output` does not yet know that its job read the table.

**Test.** `a_delete_notices_an_export_that_copied_its_rows` in `tools/reproductions/lake_commits.py`, and `an_export_notices_a_delete_of_the_rows_that_it_copies` for the other order.

**Cost.** Such an export fails after any other change, and must be run again. An INSERT restarts by itself.
