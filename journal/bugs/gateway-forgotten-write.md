# The gateway reported a write as aborted if the cluster had forgotten its job

Bug 441.

**How it showed.** A gateway was paused while its `INSERT` committed, and until 256 other jobs and 4,096 changes had ended. Its client got `ABORTED`,
which means that nothing was written.

**Cause.** The gateway took a job that the leader does not know for one that has failed. The command line already calls that an unknown outcome.

**Fix.** If the job changes a table, the code is `UNAVAILABLE`, and the message says that the commit may have been made.

**Test.** `a_write_whose_job_is_forgotten_is_not_reported_as_failed` in `crates/programs/cli/tests/flight/main.rs`.

**Cost.** None.
