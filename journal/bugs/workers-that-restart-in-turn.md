# A job stalls while the workers restart in turn

Bug 152, found by [the distributed audit](../audit-runs.md).

**How it shows.** With a different one of 56 workers killed every 1.5 s, a job of 28 s took 293 s. That is within promise 4.3, but the audit allows 150 s.

**Cause.** A run has one copy, and a task of a shuffle needs the runs of every worker. Each loss is recomputed stage by stage, and the next one comes first.

**Fix.** Small, costly runs [get a copy](../copying-runs.md). The test's workers now report their tasks' times, as real ones do, because the rule needs them.

**Test.** `a_job_ends_while_the_workers_restart_in_turn` in `crates/control/control/tests/scenarios/jobs.rs`.

**Faster losses** still stalled a job after that fix: on 20 real workers, a job of 13 s did not end in 55 s with a restart every 1.2 s.
[Five more changes](../ending-under-steady-losses.md) ended that. If each restart also loses the runs, a job at that rate still takes over three times as long. The test is `a_job_ends_while_the_whole_fleet_restarts_sooner_than_it_would_end`.
