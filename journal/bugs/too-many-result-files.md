# A job's files were not limited until it had ended

Bug 1185, found by a model developer in [a search for lists that grow](../what-grows-in-a-worker.md).

**How it showed.** A copy of a table with `--split-size 1KiB` on 20 workers wrote about 68,000 files, and the leader grew by 15 MiB. The planner allows 262,000 tasks on 63 workers, which would take a leader of 64 MiB over its cap.

**Cause.** The limit on tasks counts 28 bytes for each. A file takes about 220, and the catalog refuses too many only at the commit.

**Fix.** A job fails once its files take a third of the leader's cap. That is 87,000 files at 64 MiB, where the catalog holds about 70,000.

**Test.** `the_largest_job_fits_in_a_leader` in `crates/control/scheduler/tests/scale.rs`.

**Cost.** A job with more intermediate files than that now fails too.

**Not built.** Refusing the plan by its number of tasks would refuse a selective scan, most of whose tasks write nothing.
