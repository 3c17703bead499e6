# Each job remembered every worker that had ever joined

Bug 1923, suspected by the developer who listed [what grows in a worker](../what-grows-in-a-worker.md), and shown by an independent model tester of the limits.

**How it showed.** Beside 180 tiny jobs, a leader of 64 MiB took 290 MiB after 2,000 elastic workers had joined, at most 20 at a time.

**Cause.** Each scheduler kept 750 bytes for each worker, and the queue counted only those of the job's start. Each job also listed every lost worker, in memory and in the log.

**Fix.** The jobs share an eighth of the smallest cap for these records. A job that has used its part gives a newcomer the record of an elastic worker that has gone, which it then takes for that worker after a restart. If none
has gone, it does without the newcomer until other jobs have ended. The first job in order always knows all. A job lists a lost elastic worker only if it has used it.

Removing records was the first idea, but a dozen tables are keyed by a worker's index, and all of them already cope with a restart. Suspending jobs would have thrown their work away.

**Test.** `tools/reproductions/slow_turnover.py`, and `a_job_keeps_few_records_of_a_fleet_that_turns_over` in the scheduler's `tests/faults/saving.rs`.

**Cost.** With 180 jobs on a leader of 64 MiB, all but one use at most 91 workers. A report lacks the traffic of a worker whose record was reused. The schedulers' other memory is still estimated, and not measured.
