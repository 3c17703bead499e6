# A job older than an hour failed at a new leader that had none of its output

Bug 33 of the audit of `bdc434ae`.

**How it showed.** In a rolling upgrade, or after a restart of every worker, a job that had run for over an hour failed with "the job waited 3730 s
for 1 MiB of free disk".

**Cause.** A new leader looked for overdue jobs before it started any, and took the age of every job that was not running for time in the queue.

**Fix.** The leader starts the jobs that fit before it looks for overdue ones. It also logs that a job has started, with its time limit, once the job
is a minute old. A job that must queue again behind others is held to that limit, and not to the hour of the queue.

**Test.** `a_job_of_over_an_hour_survives_a_restart_of_every_worker` and `a_job_of_over_an_hour_may_queue_again_and_one_that_never_started_may_not` in
`crates/control/control/tests/scenarios/jobs.rs`, and `a_job_of_over_an_hour_survives_a_rolling_upgrade` in `upgrades.rs` beside it.

**Cost.** One more log entry for a job of over a minute, in format version 11. Until `cluster finalize` no start is logged, so each new leader gives a
queued job another hour. A leader of 0.2.0 still has the bug.
