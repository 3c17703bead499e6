# A job that ran out of time did not say why

Found while checking the fixes for 0.2.1.

**How it showed.** A job whose input hung on every worker failed with only "did not end within its bound". One that had been queued for an hour behind
other jobs blamed free disk. A map task whose joins multiplied its rows timed out and started again, although the bound of its job allowed for that
work.

**Cause.** Neither message used what the leader knew. An attempt's timeout counted only the bytes of its split.

**Fix.** The first message names the oldest running attempt and the latest failure. The second says whether the job waited for disk or behind other
jobs. A map attempt's timeout has the same factor as its job's bound, which [exceeds promise 4.3](joins-and-the-time-bound.md).

**Test.** `a_job_whose_input_hangs_on_every_worker_names_the_task_at_its_bound` and `a_map_task_whose_joins_multiply_its_rows_has_longer_to_end` in
`crates/control/scheduler/tests/faults/exclusions.rs`, and `a_job_that_waited_an_hour_behind_others_does_not_blame_the_disks` in
`crates/control/control/tests/scenarios/jobs.rs`.

**Cost.** A map attempt that hangs is cancelled later if its job has many grouping sets. It still gets a speculative attempt as soon as before.
