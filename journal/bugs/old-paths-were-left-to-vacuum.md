# Files of release 0.2 stayed in danger of VACUUM

Bug 737, found by an independent tester who checked the known issues.

**How it showed.** Nightly appends to a table of 0.2 succeeded, and Spark's VACUUM then deleted its file for Tromsø.

**Cause.** 0.2 escaped more than Spark does, and 0.3 corrected only its own files.

**Fix.** A commit that would leave such a file live is refused, and names the statement that rewrites the table.

**Rejected.** Respelling the entries. No spelling of such a path suits both Spark and `deltalake` (bug 738), so the data would have to be copied, unasked, during an append.

**Test.** `vacuum_spares_a_delta_table_of_the_previous_release_that_this_one_has_changed` in `tools/reproductions/lakes.py`.

**Cost.** Each commit to a partitioned Delta table lists its files, and the refusal comes only after the job. A table that nobody writes to is still in danger.
