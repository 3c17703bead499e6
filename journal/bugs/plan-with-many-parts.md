# A malformed plan of 81 bytes took each leader over its cap

Bug 32 of the audit of `bdc434ae`.

**How it showed.** A plan with 240,000 parts in a merge level made the leader take about 170 MiB and stall. The job was in the log, so each
new leader did the same. So did a list of files with very many sets of holders, and a long name for an exchange with many levels.

**Cause.** The scheduler limited only the number of tasks, and only after the job had been accepted. The leader also skipped all its checks
of a plan while an earlier try of the same job was pending, although the catalog could refuse that try and accept the unchecked one.

**Fix.** The scheduler computes the size of the grid's locality groups before it forms them, and limits it, with the inputs, to an eighth of
the cap. An exchange's name has at most 255 bytes. Beyond 2,048 sets of holders, or eight for each member, further splits lose their
locality and the job still runs. The leader makes these checks before it proposes a job, for every try. The scheduler repeats them for a job
that is already in the log.

**Test.** `a_plan_whose_shape_would_not_fit_a_leader_is_refused` and `a_plan_is_checked_although_an_earlier_try_of_its_job_is_pending` in
`crates/control/control/tests/scenarios/plans.rs`, and `the_largest_job_fits_in_a_leader` in `crates/control/scheduler/tests/scale.rs`.

**Cost.** A job with too many tasks is now refused at once, with the same message and exit code, and no longer appears in the list of jobs.
