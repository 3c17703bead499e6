# `job wait` wrote a removed copy again

Bug 2843, found by an independent model tester of the latest fixes.

**How it showed.** A request's second output was written, removed and named again. Unless both commands were `run`, it came back.

**Cause.** The fix of bug 2724 records a copy only for a job with a request id, and asked the client's own command line, not the job's statement.

**Fix.** `job wait` asks the cluster whether the job has one.

**Test.** `job_wait_does_not_write_a_removed_copy_again` in `tools/reproductions/late_deliveries.py`.

**Cost.** One more call to the leader for each such export.
