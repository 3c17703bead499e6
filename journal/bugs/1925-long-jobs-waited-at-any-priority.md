# A long job waited a minute for its share, at any priority

Bug 1925, found by a model reviewer who compared the promises of two releases.

**How it showed.** Promise 4.18 had said that preemption takes 0.3 s. [A change against waste](../waiting-for-slots.md) made it up to a minute, and the promise was rewritten to fit.

**Cause.** A job that had run for long waited for other jobs' short tasks to end, whatever its priority or its deadline.

**Fix.** A job preempts after 200 ms if it is near its deadline, or if a job of a lower priority is above its share.

**Test.** `a_job_that_has_run_for_long_still_preempts_at_once_if_it_has_a_higher_priority_or_is_due` in `crates/control/control/tests/scenarios/priorities.rs`.

**Cost.** The other jobs lose those attempts. Long jobs of one priority still wait for each other's short tasks, and the promise says so: preempting there tripled the waste and made the rollup no faster.
