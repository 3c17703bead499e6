# A job failed while the holders of a file restarted

Bug 847, found by an independent model tester of the known issues.

**How it showed.** Three of seven members were away for a minute, and a query of their file failed after 20 s.

**Cause.** The task used up its retries.

**Fix.** While a holder of the file has been away for under 90 s, failing to read it counts as [an outage](outage-counted-by-attempts.md). Otherwise it fails as soon as before.

**Test.** `a_job_waits_for_holders_that_are_only_restarting` in `tools/reproductions/limits.py`, and `a_job_waits_for_the_holders_of_a_file_each_time…` in `crates/control/control/tests/scenarios/jobs.rs`.

**Cost.** A query of a file that has just been lost for good fails up to 90 s later. A task that has waited long goes on up to 10 s after its holders are back.

**What failed.** The first fix waited three minutes from each task's first failure, while any member was away. The simulator showed that every later job on a lost file then waited
as long again. The second timed a holder from the job's first loss of it, so a later absence got no wait. It also tried every waiting task once a second. A task now pauses for half of its wait so far.
