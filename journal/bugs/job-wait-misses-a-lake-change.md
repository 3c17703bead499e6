# `job wait --request-id` did not find a lake change

Bug 717, found by an independent model tester who checked a record of clients' requests.

**How it showed.** It said that a committed UPDATE was never accepted.

**Cause.** No job of a lake change has the request's id.

**Fix.** If no job has it, the id names the most successful listed attempt.

**Test.** `job_wait_finds_a_lake_change_by_its_request_id` in `tools/reproductions`.

**Cost.** One more round trip. The attempt is found only while the cluster lists it.
