# Never running a job twice, with a bounded memory

**The problem.** The catalog lives in every worker's 64 MiB, so it cannot remember every job. But a client that sends a
job again, because it heard nothing or because cron ran it again with the same request id, must not start a second one.

- **A table from request ids to jobs** was not needed. The client hashes the request id into the job's id, so one
  check serves both, and an entry takes 24 bytes whatever the id's length.
- **Forgetting by age** needs a clock that all leaders agree on, and bounds no memory.
- **Forgetting by count** was chosen, in two queues, so that a dashboard's small queries cannot push out last night's
  rollup: the last 8,192 jobs with a request id, and the last 4,096 other jobs, uploads and drops. Together they take
  under 300 KB. Whole reports are kept for the last 256 jobs, or 256 KiB of them.

A count alone leaves a hole: a retry that is delayed until its first try has been forgotten. So a submission also
carries the catalog's version from before its first try, and the catalog keeps the latest version at which anything
forgotten was accepted. If that is later, the job may have been this one, and it is refused. One client's retries are
thus safe without limit, and a request id used by a *new* client is safe for 8,192 further request ids.

Dropping a table first had no id, only that version, and dropped nothing newer. But a repeat then answered "no such
table" about a table that it had itself dropped. Drops now go through the same memory.

**What is left open.** "No such job" is true when it is said, but a submission that is still in the network, or in a
paused leader's socket, can be accepted afterwards. Closing that would take a log entry for each such question. The
safe way to settle an unknown outcome is to submit again with the same request id.
