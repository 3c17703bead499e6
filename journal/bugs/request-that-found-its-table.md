# CREATE TABLE IF NOT EXISTS recorded no request id if it found its table

Bug 914, found by an independent model tester of recorded histories.

**How it showed.** `job wait --request-id` knew no such request, and a retry after a DROP created the table.

**Cause.** The statement ended in the client, and the cluster remembers ids only for jobs.

**Fix.** The driver submits a job without rows under the request's id and fingerprint, also if another client wins the race to create the table. See [one outcome for each write](../commit-driver.md).

**Test.** `a_request_that_found_its_table_does_not_create_it_later` in the `commands` suite.

**Cost.** One empty job, which the client does not wait for.
