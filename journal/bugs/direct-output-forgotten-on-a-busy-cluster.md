# A direct output could not be published after 4,096 other statements

Bug 1133, found by an independent model tester of recorded histories.

**How it showed.** `job wait --output` said that the cluster had no such job, within the promised hour.

**Cause.** The job's outcome left the catalog's queue like any other.

**Fix.** Until its result is released, the queue drops other outcomes first.

**Test.** `the_job_of_a_direct_output_is_remembered_until_it_is_released` in `crates/control/control/tests/scenarios/results.rs`.

**Cost.** It needs format 13.
