# A worker that returned with less memory could fail a running job

Bug 347, found when `workers_that_come_back_with_less_memory_end_no_job` failed once on a heavily loaded machine.

**How it showed.** A worker restarted with 48 MiB in place of 1 GiB. Its first attempt failed the job with "too many aggregates for the memory cap of this
worker", where the job should have excluded it.

**Cause.** Such a worker sends no heartbeats until it has applied its new member record. That assumed that the leader had applied the record by then. But
the followers can commit an entry without the leader's disk, and the leader applies it only after its own write. A leader with a slow disk therefore opened
the session with the old record. Running jobs copy a worker's memory when it comes up, so they took it for a worker with the usual memory, whose errors are final.

**Fix.** The leader opens no session for a worker while its log has an unapplied entry that changes that worker's memory or cores. Updating the jobs when the entry
is applied would not do, because an attempt can fail before that.

**Test.** `a_worker_that_returns_with_less_memory_ends_no_job_while_the_leaders_disk_is_slow`, in the control crate's scenarios, fails without the fix. The scenarios
had never restarted a worker with its restart marker. Without that, the worker's recovery waits for the leader's disk too, which hid the race.

**Cost.** Such a worker returns only after the leader's write of its record. No format or message has changed.
