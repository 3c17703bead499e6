# The cluster did not know the request id of a tiny export

Bug 718, found by an independent model tester who followed the manual as a user.

**How it showed.** The retry of an export of a few rows exited with 2 once its input was gone, and `job wait --request-id` said that it was never
accepted.

**Cause.** A tiny statement ran in the client although it had a request id.

**Fix.** With `--cluster`, an export with a request id always runs as a job.

**Test.** `the_cluster_knows_the_request_id_of_a_tiny_export` in `tools/reproductions`.

**Cost.** Such an export takes a job's latency, and needs the cluster to be up.
