# One worker that kept restarting stalled a job until its time bound

Bug 28 of the audit of `bdc434ae`.

**How it showed.** Beside one worker of five that restarted every two seconds, a job made no progress, although the other four could finish it.

**Cause.** A worker that returned had a clean record and the only free slots. It was given its own lost runs to recompute, and lost them again before
their readers had finished. It was also chosen for replicas of the result, so each loss cancelled the attempts of healthy workers.

**Fix.** The leader counts the losses that cost a job some work. From the second within an hour, every job excludes the worker until it has stayed up
for a minute. That time doubles when the worker loses work again. A loss during the exclusion only starts it again, so a worker that is repaired after
a hundred restarts is used a minute later. At most half of the workers are excluded.

At first an excluded worker took no third replica, so a healthy cluster of three failure domains saved only two for up to 32 minutes, against promise
2.1. It now takes one where the others cannot, unless the job has lost it during its exclusion or has failed to reach it.

**Test.** `jobs_succeed_while_a_minority_keeps_restarting` in `tools/sim/tests/seeds.rs`, and
`a_worker_that_keeps_restarting_gets_no_tasks_until_it_has_stayed_up` and
`a_worker_that_is_excluded_for_earlier_restarts_still_takes_the_third_replica` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** A healthy worker that loses work twice within an hour gets no tasks for a minute, or up to 32 minutes after more such losses. In a cluster
of three failure domains, a worker that goes on restarting can cost each job its running attempts of the last stage once. That job's result then has
two replicas until repair adds the third. A new leader starts with no record.
