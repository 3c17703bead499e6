# A leader behind a bad link declared healthy workers dead until the job failed

Bug 34 of the audit of `bdc434ae`.

**How it showed.** With a quarter of the leader's packets dropped, a job of 64 workers stayed where it was until its time bound, and so did every
later job.

**Cause.** Each of the leader's connections stalled for 3 s now and then, and the worker at its other end was declared dead and lost its runs. Most
connections worked at any moment, so Raft kept the leader. The slow-worker detector saw no symptom in a leader that runs no tasks, and each false
death ended its trials.

**Fix.** The leader remembers the deaths that the same incarnation then refutes. Once most live workers have had one within an hour, it transfers its
leadership. A lower threshold would let a minority that keeps pausing unseat every leader. The next leader sees one worker that keeps dying, and
[excludes it](bug-restarting-worker-stalls-jobs.md).

**Test.** `a_leader_that_has_wrongly_declared_most_workers_dead_is_replaced` in `crates/control/control/tests/scenarios/members.rs`, and
`jobs_succeed_while_the_links_of_a_leader_keep_stalling` in `tools/sim/tests/seeds.rs`.

**Cost.** If most workers are paused for over 3 s within an hour for another reason, the leader changes once without need, which restarts the running
attempts. A false death still costs the worker's runs.
