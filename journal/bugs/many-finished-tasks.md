# A job of very many tasks took a worker over its cap

Bug 110 of the audit of `bdc434ae`.

**How it showed.** With 32,000 tasks a worker of 64 MiB reached 76 MiB, and with `ulimit -n 1024` it ran out of descriptors. The opposite limit
refused the rollup of 40 TB on 800 workers of 64 MiB, which was planned as 1.2 million tasks.

**Cause.** Each finished task leaves about 800 bytes in its worker until the job ends, which no budget counted, and each run's file stayed open. The
planner did not know the leader's limit on tasks.

**Fix.** Those records are taken from the tasks' budgets, as plans are. The planner enlarges splits and merges until the leader can schedule the job,
and a bare majority of the workers can hold its records in about a tenth of their caps. Jobs whose tasks together would take half of it queue. Runs
keep at most a quarter of the descriptors, and further files are opened for each read.

**Test.** `tasks_leave_room_for_the_records_of_finished_tasks` in `crates/control/control/tests/scenarios/lists.rs`, and
`a_job_of_many_tasks_keeps_its_worker_within_the_cap` in `tools/reproductions/engine.py`.

**Cost.** A `--split-size` that is too small for the input is enlarged, which `EXPLAIN` shows. A client of 0.2.0 does not enlarge it, so beyond about
30,000 tasks for each worker of 64 MiB its job can still exceed the cap.

**Those records could fail another job.** They reduce its tasks' budgets too, but it was [held](job-fails-beside-large-plans.md) only for plans. The
leader now estimates them from each job's attempts. The test is `a_job_waits_for_the_memory_that_the_finished_tasks_of_another_take`.
