# A job failed while the holders of a file restarted

Bug 847, found by an independent model tester of the known issues.

**How it showed.** Three of seven members were away for a minute, and a query of their file failed after 20 s.

**Cause.** The task used up its retries.

**Fix.** While any member is away, an unreadable file counts as [an outage](outage-counted-by-attempts.md) of up to three minutes. With all members up it fails as soon as before.

**Test.** `a_job_waits_for_holders_that_are_only_restarting` in `tools/reproductions/limits.py`.

**Cost.** A query of a file that is really lost fails after three minutes, if a member is down.
