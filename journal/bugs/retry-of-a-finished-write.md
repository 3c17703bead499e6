# The retry of a finished write failed

Bug 116 of the audit of `bdc434ae`.

**How it showed.** A client that was killed just after publishing was retried, and exited with 2. If the query read its own Delta table, the message
advised a new request id, which applied the change twice.

**Cause.** A plain folder could not recognize its own export. A write to a table that the query reads changes the request's input, and so both of its
digests.

**Fix.** A folder has a [receipt](late-retry-replaces-newer-partitions.md). If the query reads its output, the first recorded digest leaves those
files out, and a retry that finds it on a finished write runs nothing. The second digest and the cluster's fingerprint are unchanged.

**Test.** `the_retry_of_a_finished_folder_succeeds` and `the_retry_of_a_write_to_a_table_that_the_query_reads_succeeds` in
`crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Such a retry has a report without figures. If the first write was made by 0.2.0 or by `job wait`, its retry is still refused.
Neither records a digest that outlasts the write, and `job wait --request-id` finishes both.

**A query that read a folder above its output was missed at first,** because the digest could leave out only a whole table. The planner process now
leaves out each file below the output, also for a folder in S3. The test is `the_retry_of_a_write_below_the_folder_that_the_query_reads_succeeds`.
