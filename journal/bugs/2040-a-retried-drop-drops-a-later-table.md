# The retry of a DROP that had found no table dropped a later one

Bug 2040, found by an independent model tester of request ids.

**How it showed.** `DROP TABLE IF EXISTS` of a Delta table succeeded on a first night, when there was no table. The next step created it, and the scheduler's retry dropped it.

**Cause.** Only a commit recorded a lake request, and this one had none. `CREATE TABLE IF NOT EXISTS` had a special case, an empty job.

**Fix.** Before any lake request succeeds without a commit, it leaves its digest in [its record](../one-record.md). A retry compares that exactly as it would a table's receipt, before it is planned. This covers DROP, CREATE, OPTIMIZE and the naming of an existing table. A DROP also leaves an empty file under `_tidewater_requests` in the catalog's folder, since a run without a cluster has nothing else.

**Test.** `a_request_that_found_nothing_to_do_never_does_anything` and `without_a_cluster_a_drop_that_found_no_table_drops_no_later_one` in `tools/reproductions/records.py`.

**Cost.** Two log entries for such a request, and one read of the leader for each lake change that has an id. A DROP with an id lists one more folder. Without a cluster, the retry of a `CREATE TABLE IF NOT EXISTS` that found its table still creates it if it has been dropped since, which destroys nothing.
