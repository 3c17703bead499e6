# The client deleted the data files of a Delta commit that was stored

Bug 7 of the audit of `bdc434ae`.

**How it showed.** The store saved a commit and answered 503, and the retry got 404. The client exited with 1 and deleted the files that the commit
adds, so nobody could read the table.

**Cause.** Whether the commit had been sent was inferred from the kind of the error, and the kernel reports a 404 like an invalid commit.

**Fix.** A wrapper around the committer counts the puts that have begun. After any put that fails, the writer reads the log again. If that does not
settle the outcome, it exits with 4 and keeps the files.

**Test.** `a_delta_commit_that_was_stored_keeps_its_files_whatever_the_answer` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
