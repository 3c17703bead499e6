# The page showed one job of a statement as the statement

Bug 885, found by an independent model tester of release 0.3.0.

**How it showed.** An UPDATE of 440 rows had "Result 3M rows". A MERGE had the time and the forecast of one job, and lost its Cancel button after the first.

**Cause.** The page took everything but the outcome from one job.

**Fix.** The record has the affected rows. Times count from the statement's start, a job that is only a step gives a lower bound for the end, and Cancel follows the statement to its current job.

**Test.** `the_page_describes_changes_to_every_kind_of_table` and `the_page_follows_and_cancels_a_statement_of_several_jobs` in `tools/reproductions/page.py`.

**Cost.** An optional field in format 13. The files that a client writes to a lake after its last job still cannot be cancelled from the page, which says so.
