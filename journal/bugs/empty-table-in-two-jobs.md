# Two jobs of one statement could disagree about a table that was empty

Bug 43 of the audit of `bdc434ae`.

**How it showed.** A statement that counted one table twice got 0 and then 3, with exit code 0, when the first rows were inserted between
its jobs.

**Cause.** The client gives each job its list of files, so that later inserts stay out. But the leader takes an empty list beside a table's
version as a request to list the table's current files.

**Fix.** An input without files names no version. The job lists that version after those of its inputs, where nothing is filled in.
That also covers a statement of one job whose client has
read the same empty table itself.

**Test.** `the_jobs_of_one_statement_agree_on_a_table_that_was_empty` in `tools/reproductions/saved.py`.

**Cost.** None. The fix is in the client, so clients of 0.2.0 still have the bug.
