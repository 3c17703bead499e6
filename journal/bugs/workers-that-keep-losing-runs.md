# Jobs failed while live workers kept losing their runs

Found while checking the fixes for 0.2.1.

**How it showed.** In about one seed of 10,000 of `jobs_end_while_one_minority_after_another_fails`, a job failed because a map task had lost its run
24 times. In those seeds every worker loses half of its runs every few seconds.

**Cause.** A lost run counted against its task, and against both ends of a link. So readers were excluded in place of holders, and the first worker to
be blamed took the only room for an exclusion, however many more runs another lost. Each attempt found one lost run, and waited up to a second before
it was recomputed. Several jobs shared the slots, and each lost its runs as fast as it made them.

**Fix.** `lost_runs.rs` counts each holder's recent losses. Once two readers have reported one, only the holder is blamed. The losses of a holder that
keeps losing the runs of different tasks use up no retries and cause no backoff. It is excluded if it loses twice as many as the median. If most
workers lose runs, a reader that finds one lost has all its inputs recomputed at once, and such jobs take the slots in turn, oldest first. Runs have
no replicas, so a job still fails at its time bound if every worker loses them faster than a stage can be made and read.

**Test.** `a_minority_that_keeps_losing_runs_is_excluded_and_its_readers_are_not` in `crates/control/scheduler/tests/faults/exclusions.rs`, and
`jobs_succeed_while_every_worker_keeps_losing_runs` in `tools/sim/tests/seeds.rs`.

**Cost.** If every disk corrupts every run, a job fails at its time bound, and not after 24 losses of one run.

**Two faulty readers put the blame on every holder.** With 7 of 15 workers that found every run corrupt, the job failed at its time bound. If only a
minority reports losses, a worker that reports four in a row, on several holders, is now excluded and its reports are forgotten. That can exclude a
healthy reader of a job's last task for a minute. The test is `a_minority_that_finds_every_run_corrupt_does_not_fail_the_job`.

**That rule then excluded the healthy readers of faulty holders.** A stage with few tasks has only a minority of readers, and each one's reports were
forgotten before a second could confirm them. With 15 of 31 disks corrupt, the job failed at its time bound. A reader is now blamed only if another
attempt has read its runs since the losses began, or if half of the workers stand accused. The test is
`a_minority_whose_runs_are_all_corrupt_does_not_fail_a_job_with_few_readers`.

**A job with few tasks could stay with its faulty readers.** A task that had found an input lost went back to the same worker, so no healthy one ever
showed that the runs were good. With 2 of 5 workers faulty and one reduce task, the job failed. After two such reports from one worker, the task now goes
to the worker that has had the fewest turns at it. The test is `a_minority_that_finds_every_run_corrupt_does_not_fail_a_job_with_few_readers`.
The cost is that such a task waits for the next tick, and may leave its locality group.
