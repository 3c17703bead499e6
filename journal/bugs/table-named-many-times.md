# A query that named a table many times took every worker over its cap

Bug 31 of the audit of `bdc434ae`.

**How it showed.** One read-only query with 450 scans of a table of 4,000 files was refused, but only after every worker had exceeded its
cap. Each did so again at every restart, because the entry was in the log.

**Cause.** Applying the entry copied the table's list of files into every input, and only then checked the plan's size.

**Fix.** `Catalog::list_files` stops as soon as the lists alone exceed the limit on a plan. The encoded plan contains those lists, so it
refuses only what 0.2.0 refuses too, and a log that has such an entry can be replayed. The leader makes the same check before it proposes a
job, which also protects followers that still run 0.2.0.

**Test.** `a_plan_that_names_a_table_too_often_is_refused` in `crates/control/control/tests/scenarios/plans.rs`. The memory is measured by
`a_query_that_is_refused_takes_no_worker_over_its_cap` in `tools/reproductions/security.py`.

**Cost.** The leader lists a job's table files once more, when it is submitted.

**The list of pinned versions.** A request of 20 KB could still pin one table 10,000 times for a single input. To find the files that had
moved, every worker copied the table's list once for each pin, which took 90 MiB for 1,000 files. That search now drops repeated versions
and files, also for a job that is already in the log, and the leader refuses more pins than a client can need. The test is
`a_job_that_pins_far_more_versions_than_it_has_inputs_is_refused`, in the same file.
