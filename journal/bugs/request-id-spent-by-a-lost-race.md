# A lost race spent a request id

Bug 729, found by independent model testers of changes and of recorded histories.

**How it showed.** An UPDATE with a request id exited with 1 if its table was replaced during its last job. Without the id it started again.

**Cause.** The last job has the request's id, and a job's outcome never changes.

**Fix.** When such a job loses at its commit, the catalog passes the request's claim, with all its attempts, to a successor id. Retries, `job wait` and `job cancel` follow it, and the old id is refused. The old id is remembered like a write, since only it leads to the successor. A detached job has no client to restart it, and still fails.

Using the job's id again was rejected, because workers name files and runs by it. So was counting the change as done just before the replacement: it would exit with 0 and leave no trace.

**Test.** `a_change_with_a_request_id_restarts_beside_a_replacement` and `a_change_with_a_request_id_restarts_beside_a_save` in `tools/reproductions/outcomes.py`.

**Cost.** Two more round trips for a change with a request id. A 0.3.0 client's retry of such a request is refused.
