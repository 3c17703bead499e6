# A worker with wrong S3 keys was no longer excluded

Bug 1928, found by a model reviewer who compared the promises with the journal.

**How it showed.** A worker that an object store refused failed one attempt after another for the whole job, and its status said nothing, against promise 4.17.

**Cause.** [The fix of 1552](../names-and-keys.md) counted no refusal against any worker, because a short one of all workers had excluded most.

**Fix.** A worker is excluded if another has run a task that it was refused, and it is refused again in an attempt that began after that, at least a second after the first. A refusal of all workers never meets the first
two conditions together, and keys that need renewing do not meet the third.

**Test.** `a_minority_that_a_store_keeps_refusing_is_excluded` and `a_store_that_refuses_all_workers_for_a_while_or_some_for_a_moment_gets_nobody_excluded` in the scheduler's `tests/faults/exclusions.rs`. They
replace a test that required the bug.

**Cost.** None measured. One forbidden object among readable ones still fails its job only after five minutes.
