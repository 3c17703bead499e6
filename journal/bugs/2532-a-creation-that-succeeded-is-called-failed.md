# A `CREATE TABLE IF NOT EXISTS` that had exited with 0 was called failed

Bug 2532, found by an independent model tester's record of requests.

**How it showed.** After a racing `job cancel`, its retry exited with 1.

**Cause.** A statement that finds its table submits an empty job to hold its id, and exited as soon as that was accepted. The job could still be cancelled.

**Fix.** It waits for that job, and has its outcome. For a lake table there is no such job any more: the record is confirmed, and can then not be closed.

**Test.** `a_creation_that_found_its_table_keeps_its_outcome_beside_job_cancel` in `tools/reproductions/records.py`. It races, so it shows the old fault only in some runs.
