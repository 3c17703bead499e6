# A job failed while the holders of a file restarted

Bug 847, found by an independent model tester of the known issues.

**How it showed.** Three of seven members were away for a minute, and a query of their file failed after 20 s.

**Cause.** The task used up its retries.

**Fix.** While a holder of the file has been away for under 90 s, failing to read it counts as [an outage](outage-counted-by-attempts.md). Otherwise it fails as soon as before.

**Test.** `a_job_waits_for_holders_that_are_only_restarting` in `tools/reproductions/limits.py`.

**Cost.** A query of a file that has just been lost for good fails up to 90 s later. A job waits for each holder only at its first loss.

**What failed.** The first fix waited three minutes from each task's first failure, while any member was away. The simulator showed that every later job on a lost file then waited
as long again.
