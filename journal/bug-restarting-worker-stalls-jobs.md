# One worker that kept restarting stalled a job until its time bound

Bug 28 of the audit of `bdc434ae`.

**How it showed.** Beside one worker of five that restarted every two seconds, a job made no progress, although the other four could finish it.

**Cause.** A worker that returned had a clean record and the only free slots. It was given its own lost runs to recompute, and lost them again before
their readers had finished. It was also chosen for replicas of the result, so each loss cancelled the attempts of healthy workers.

**Fix.** The leader counts the losses that cost a job some work. From the second within an hour, every job excludes the worker until it has stayed up
for a minute. That time doubles when the worker loses work again. A loss during the exclusion only starts it again, so a worker that is repaired after
a hundred restarts is used a minute later. At most half of the workers are excluded.

**Test.** `jobs_succeed_while_a_minority_keeps_restarting` in `tools/sim/tests/seeds.rs`, and
`a_worker_that_keeps_restarting_gets_no_tasks_until_it_has_stayed_up` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** A healthy worker that loses work twice within an hour gets no tasks for a minute, or up to 32 minutes after more such losses. In a cluster
of three failure domains, a result that is saved meanwhile has two replicas until repair adds the third. A new leader starts with no record.
