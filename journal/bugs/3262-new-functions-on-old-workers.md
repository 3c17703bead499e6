# Spark's JSON functions failed with an internal error on workers of 0.4.0

Bug 3262, found by an independent model tester of the operator's tools. The fix of bug 2153 caused it.

**How it showed.** A new client's `get_json_object` exited with 1 on old workers, blamed DataFusion, and closed the request id.

**Cause.** Four functions got new names in the plan, since their meaning changed.

**Fix.** While the leader has the old release, the job is refused before it is submitted, and its request id stays open. New workers run it without `cluster finalize`. Falling back to the old functions would bring back their wrong answers without a word.

**Test.** `sparks_json_functions_wait_for_new_workers_under_their_request_id` in `tools/reproductions/spark_upgrades.py`.

**Cost.** After a rollback of the workers, such jobs need the old client too.
