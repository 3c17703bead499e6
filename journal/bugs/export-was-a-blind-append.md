# An export that read its Delta table was logged as a blind append

Bug 704, found by an independent tester of changes to tables.

**How it showed.** A DELETE committed over an export that had copied its rows, and a copy stayed.

**Cause.** Every appending export said `isBlindAppend`, and checked nothing.

**Fix.** An export whose query reads the table is not blind, and commits only over blind appends. `job wait --output` learns from the result which paths its job read, and appends only if the table still has the files that the job found.

**Test.** `a_delete_notices_an_export_that_copied_its_rows` in `tools/reproductions/lake_commits.py`, and `an_export_notices_a_delete_of_the_rows_that_it_copies` for the other order. `job_wait_does_not_append_copies_of_rows_that_were_deleted` is in `outcomes.py`.

**Cost.** Such an export fails after any other change, and must be run again. An INSERT restarts by itself. `job wait --output` fails after another append too, since a result records only a digest of its files.
