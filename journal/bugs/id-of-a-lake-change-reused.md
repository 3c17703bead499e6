# The request id of a lake change could be used for another request

Bug 727, found by an independent model tester of recorded histories.

**How it showed.** After an UPDATE of a Delta table, a DELETE from another table ran under the same id.

**Cause.** Only the lake table recorded the id. The change's jobs have random ids, so the cluster had nothing to compare.

**Fix.** Every request claims its id in the catalog before its first job, unless that job has the id itself. See [one outcome for each write](../commit-driver.md).

**Test.** `the_id_of_a_lake_change_is_refused_for_another_request` in `tools/reproductions/outcomes.py`, and `records.rs` in the `scenarios` suite.

**Cost.** A new command in format 13, so the check begins when the upgrade is finalized. One more log entry for a change with a request id, and two for a lake table's.
