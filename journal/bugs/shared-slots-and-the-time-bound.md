# Jobs failed at their time bounds because they shared the slots

Bug 149, found while checking the fixes for 0.2.1.

**How it showed.** Four jobs that each took a third of their bound alone all failed when they ran together. In the simulator, 4 of 48 seeds with long
tasks and a minority with intermittent broken links failed so, although every job was advancing.

**Cause.** The bound assumes that a job has every worker, but up to 32 jobs share them. Only the time before a job's start counted as queueing.

**Fix.** While a job has tasks that are ready, the share of the busy slots that other jobs have counts as queueing. Promise 4.3 already limits that, to
twice the bound plus 1 h in all. A job that reaches this limit says how long it waited.

**Test.** `jobs_do_not_fail_at_their_bounds_for_sharing_the_slots` and `jobs_that_share_the_slots_still_end_within_twice_their_bounds_and_an_hour` in
`crates/control/control/tests/scenarios/jobs.rs`.

**Cost.** A job that would fail at its bound in any case does so later if it shares the slots.

One of those four seeds still fails at its bound. Its job runs alone, its tasks read less than the 1 MiB/s that the bound assumes, and 7 of its 15 workers keep
losing their links, so that it maps each split twice.
