# A running change was not found by its request id

Bug 999, found by an independent model tester of recorded histories.

**How it showed.** `job wait` and `job cancel` said that a running UPDATE was never accepted, and it then committed.

**Cause.** Only a change's last job has the request's id.

**Fix.** `job wait` follows the statement until that job exists. `job cancel` gives up the claim, which revokes all attempts, and cancels the current job.

**Test.** `a_running_update_is_found_by_its_request_id` and `a_running_change_is_cancelled_by_its_request_id` in `tools/reproductions/request_ids.py`.

**Cost.** Up to three more round trips for each of these commands.
