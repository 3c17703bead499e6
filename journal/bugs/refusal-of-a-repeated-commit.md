# A commit lost its files if its repetition was refused

Bug 1123, found by an independent model tester of the clients and connectors.

**How it showed.** A proxy's second request got 401, 403 or 404. The client deleted the files of the live snapshot.

**Cause.** Such a reply counted as proof that the commit had no effect.

**Fix.** Every reply but a confirmation is followed by a look at the table's history, which alone decides.

**Test.** `a_commit_keeps_its_files_if_its_repetition_is_refused` in `tools/reproductions/lake_commits.py`.

**Cost.** If the table cannot be loaded after a refusal, the exit code is 4, and the files stay.
