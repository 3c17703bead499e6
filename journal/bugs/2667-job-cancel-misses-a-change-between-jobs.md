# `job cancel` did not stop a change between its jobs

Bug 2667, found by an independent model tester of the operator's tools.

**How it showed.** A MERGE without a request id was listed as running. `job cancel` exited with 0, and the statement went on to commit.

**Cause.** Only a request id had a claim to revoke, and the command cancelled only the job that it was given.

**Fix.** The record of the statement's latest job stands in for that of a request id. Closing it refuses the statement's next job and its commit to a lake table. The command and the page follow a statement to its latest job. A record under the statement's own id was rejected, since such statements would push out request ids.

**Test.** `job_cancel_stops_a_change_between_its_jobs` in `tools/reproductions/records.py`.

**Cost.** A lake change without a request id takes one more log entry and one more read of the leader, and needs a majority at its commit.
