# The retry of a killed export replaced a later correction

Bug 689, found by an independent model tester who followed the manual as a user.

**How it showed.** A client was killed while its job ran. Another request corrected the day, and the first one's retry then put its older rows back,
in a plain folder and in a Delta table.

**Cause.** Requests were ordered by their first writes to the output, so one that had not written yet counted as the newest.

**Fix.** A job carries its place in the order of requests, and a client that delivers it late keeps the partitions of later requests. See [the order
of requests](../order-of-requests.md).

**Test.** `the_retry_of_a_killed_export_spares_a_later_requests_partitions` in `tools/reproductions`.
`a_late_delivery_replaces_only_the_partitions_that_are_older_than_its_job` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** About 70 bytes in the catalog for each result, and one `setxattr` for each partition. A late delivery fails if a writer outside the
cluster's order has touched one of its partitions.
