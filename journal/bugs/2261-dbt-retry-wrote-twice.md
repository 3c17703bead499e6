# `dbt retry` wrote a model's rows twice

Bug 2261, found by an independent model tester of the connectors.

**How it showed.** The cluster paused during an INSERT. dbt reported a failure, the job committed, and the retry added the rows again. A failed post-hook had the same effect.

**Cause.** Writes had no request id, and dbt has no state between success and failure.

**Fix.** Each write that must not be repeated has an id, which a run shares with its retries. [The design](../dbt-increments.md) has the options.

**Test.** `dbt_retry_does_not_repeat_a_write_whose_hook_failed`, `dbt_writes_once_although_the_cluster_stops_answering`, `dbt_retry_writes_once_after_a_kill_during_a_lake_commit` and `dbt_retry_writes_once_wherever_the_first_run_lost_contact` in `tools/reproductions/dbt_writes.py`.

**Cost.** Such a write always has a job, and takes one of the ids that the cluster remembers. A retry makes two more requests for each earlier attempt.
