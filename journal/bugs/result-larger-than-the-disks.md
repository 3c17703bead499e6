# A result that could not fit failed late and without its size

Bug 846, found by an independent model tester of the known issues.

**How it showed.** Saving 69 MiB in three replicas on four disks of 64 MiB failed only after a task's 24 retries.

**Cause.** Nothing compared the result and its replicas with the disks.

**Fix.** When a task that writes files fits no disk, and files take half of the job's space, the scheduler projects the rest of them. If they cannot fit, the job fails at once with both sizes.
A stage that reads ranges of a hash is projected sooner, from the smallest of 16 or more finished tasks. That is compared with the space that the job would have without the other jobs.

**Test.** `a_save_whose_replicas_cannot_fit_is_refused_before_it_runs` in `tools/reproductions/limits.py`, and `a_result_that_cannot_fit_fails_before_it_has_filled_the_disks` in `crates/control/scheduler/tests/faults/passes.rs`.

**Cost.** The disks still fill for a moment if the result nearly fits, has few tasks, or comes from a scan or a sort. The first tasks of those say nothing certain about the rest: a filter may match only the first files.

**A result that nearly fits.** The first files took three replicas, and left the last no room for two. Now, once the rest of the result needs all the remaining space in two replicas,
new files get only two. `a_result_that_nearly_fits_does_not_fill_the_disks` shows that. A result that does not fit in two still fills the disks, unless it can be projected as above.

**What failed.** Refusing from the planner's estimate was ruled out: a sample does not bound the number of groups, so jobs that fit would be refused.

**With [the ledger](../ledger-of-disk-space.md)** this stays open. A ledger can refuse only what it is told, and a scan or a sort learns the size of its result by writing it. Stopping short of full would fail saves that fit. The reserve still keeps the log and small queries working.
