# One worker with more cores failed jobs that the others could run

Bug 114 of the audit of `bdc434ae`.

**How it showed.** In a cluster of 256 MiB workers, one had four cores and the others one. A join that the others could run ended with exit code 2.

**Cause.** The scheduler blamed a worker for such an error only if its whole cap was smaller than most. What decides is the memory of one slot, which
falls as the cores rise. The planner chose its median worker by the cap too.

**Fix.** Both order the workers by `memory_rank`: the memory of one task, and then the cap.

**Test.** `a_worker_whose_cores_leave_each_task_less_memory_cannot_fail_a_job` in `crates/control/scheduler/tests/faults/exclusions.rs`.

**Cost.** None.

**A smaller cap no longer counted.** Workers with a smaller cap and fewer cores ranked above the others, and could fail a task that those can run with
borrowed memory. A worker is now blamed if it is below most in either measure. The test is
`workers_with_a_smaller_cap_and_fewer_cores_cannot_fail_a_job`.
