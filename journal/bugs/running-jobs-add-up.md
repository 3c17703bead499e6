# Jobs that each fitted in the leader together took it over its cap

Found while checking the fixes for 0.2.1.

**How it showed.** 32 jobs of 500,000 splits each took a leader of 64 MiB to 122 MiB. Each request had 83 bytes.

**Cause.** The limits on tasks and locality groups applied to one job. Admission counted only disk space and the number of running jobs.

**Fix.** Admission estimates the memory of each job's scheduler. Large jobs start in the order of their acceptance, while their sum is
within a third of the smallest cap, and the oldest always does. A job that takes at most 1/256 of the cap does not wait for memory.

**Test.** `a_job_waits_until_its_tasks_fit_in_the_leader_and_a_small_one_overtakes_it` in `crates/control/control/tests/scenarios/plans.rs`.

**Cost.** With a cap of 64 MiB, jobs that together have over about 700,000 tasks run one after another, and the queue's limit of one hour
applies to those that wait. While several jobs are open, the leader decodes each plan once more.
