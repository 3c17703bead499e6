# A refusal called an unwritten export published

Bug 716, found by an independent model tester who followed the manual as a user.

**How it showed.** After a failed export, the corrected query was warned against a new request id.

**Cause.** The advice followed the job's outcome.

**Fix.** It follows the statement's.

**Test.** `a_refused_retry_does_not_call_an_unwritten_export_published` in `tools/reproductions`.

**Cost.** None.
