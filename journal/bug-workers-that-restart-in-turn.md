# A job stalls while the workers restart in turn

Bug 152, found by [the distributed audit](audit-runs.md). It is open.

**How it shows.** With a different one of 56 workers killed every 1.5 s, a job of 28 s took 293 s. That is within promise 4.3, but the audit allows 150 s.

**Cause.** A run has one copy, and a task of a shuffle needs the runs of every worker. Each loss is recomputed stage by stage, and the next one comes first.

**Why it is open.** Until a worker has been lost twice, nothing tells it from the others, so no placement of tasks avoids the losses. The job needs replicas
of its runs, which is a change to the shuffle's protocol. That has not been tried.

**Test.** `a_job_ends_while_the_workers_restart_in_turn` in `crates/control/control/tests/scenarios/jobs.rs` is expected to fail.

**Cost.** None, as there is no fix.
