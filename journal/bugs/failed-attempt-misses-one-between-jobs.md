# A failed attempt missed another that was between two jobs

Bug 712, found by an independent model tester of changes to tables.

**How it showed.** A retry exited with 1 while the first attempt was paused, and that one then committed.

**Cause.** It looked only for open jobs.

**Fix.** It also looks at the statements with its request id, including the record that its own first job took over.

**Test.** `a_failed_attempt_notices_another_that_is_between_its_jobs` in `tools/reproductions`.

**Cost.** One round trip before each intermediate job of a request with an id.

**What did not work.** An attempt that has been silent for over 15 s is not counted if the failure lies in the data, or every retry would exit with 4.
So the failing attempt now [gives up the request's claim](../commit-driver.md), which revokes the silent one. That needs format 13, and
`a_paused_attempt_does_not_commit_after_its_retry_has_failed` shows it.
