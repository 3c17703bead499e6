# A running job kept the old failure domain of a worker

Bug 363, found by reading the fix of [bug 347](leader-applied-a-record-last.md), and reproduced in the control crate's scenarios.

**How it showed.** While a job ran, a worker restarted with another `--failure-domain` and nothing else changed. The job then saved files whose two replicas
were in one failure domain, against promise 2.1. [Repair moved them apart](replicas-in-one-failure-domain.md) only afterwards.

**Cause.** A running job copies a worker's failure domain when the worker comes up. A worker waited for its new member record only if its memory, cores or build
had changed, so this one could come up with the old record.

**Fix.** The failure domain now counts like memory and cores: the worker sends no heartbeats, and the leader opens no session, until each has applied the new record.

**Test.** `a_running_job_saves_no_file_in_one_failure_domain_after_a_worker_has_moved` fails without the fix in four of its five cases, one of them with no slow disk.
`workers_with_new_records_return_through_a_change_of_leader_and_with_a_bare_majority` checks that the wait ends, for a new failure domain and for a new memory cap.

**Cost.** A worker that restarts in another failure domain is not ready, and takes no tasks, until its record is committed. That includes one whose host's name has changed,
if it has no `--failure-domain`. No format or message has changed.
