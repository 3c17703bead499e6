# A redirected Iceberg commit was taken for a success

Bug 691, found by an independent tester of changes to tables.

**How it showed.** Behind an address that answers 301 or 302, every change said "Committed" and changed nothing.

**Cause.** The HTTP client followed the redirect with a GET, and any 2xx counted as a commit.

**Fix.** A POST follows only 307 and 308. A reply confirms a commit only if it has the new snapshot. Otherwise the reloaded table decides.

**Test.** `a_redirected_commit_is_not_taken_for_a_success` in `tools/reproductions/lake_commits.py`.

**Cost.** Behind a 301 or a 302 a change fails, and asks for the new address.
