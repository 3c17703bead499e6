# A result that could not fit failed late and without its size

Bug 846, found by an independent model tester of the known issues.

**How it showed.** Saving 69 MiB in three replicas on four disks of 64 MiB failed only after a task's 24 retries.

**Cause.** Nothing compared the result and its replicas with the disks.

**Fix.** When a task that writes files fits no disk, and files take half of the job's space, the scheduler projects the rest of them. If they cannot fit, the job fails at once with both sizes.

**Test.** `a_save_whose_replicas_cannot_fit_is_refused_before_it_runs` in `tools/reproductions/limits.py`.

**Cost.** The disks still fill for a moment.

**What failed.** Refusing from the planner's estimate was ruled out: a sample does not bound the number of groups, so jobs that fit would be refused.
