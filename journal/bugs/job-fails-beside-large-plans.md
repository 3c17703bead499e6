# A job that succeeded alone failed beside large plans

Bug 118 of the audit of `bdc434ae`.

**How it showed.** A job whose input had one line of 2.5 MB failed with exit code 1, and blamed the data, while five jobs with large plans were open.

**Cause.** Open plans reduce every task's budget, the longest line is a fraction of that budget, and the error was fatal.

**Fix.** If a task lacks memory while other plans have reduced its budget, the leader holds the job (`crowding.rs`). Queued jobs pass it, only small
plans are accepted, and it goes on when the other plans have gone. That wait does not count towards its time bound. The next such error is final after
an hour of waiting, or if every running job is held, which takes two such jobs whose own plans are large.

**Test.** `a_job_that_succeeds_alone_succeeds_beside_other_jobs` in `tools/reproductions/known.py`.

**Cost.** A job with a value that is too large even alone now fails only when the other large plans have gone, and further large plans wait until
then, for at most an hour.

**Large plans came back as soon as a hold ended.** Beside a client that kept submitting them, the job ran one task on each slot and was held again, for
up to an hour. They now wait until the job has ended. The test is `a_job_that_has_waited_for_memory_keeps_it_until_it_ends` in
`crates/control/control/tests/scenarios/lists.rs`.
