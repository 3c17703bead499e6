# A late retry replaced newer rows of a Delta table that had been deleted and made again

Bug 240, found while checking the fixes for 0.2.1. Release 0.2.0 has it too.

**How it showed.** One request wrote a day to a Delta table. After `rm -r out/*`, or `rm -r out/_delta_log`, a second request wrote the corrected day. A late retry of
the first then put the old rows back, with exit code 0. A plain folder [refuses that retry](late-retry-replaces-newer-partitions.md).

**Cause.** Only the log recorded which jobs had committed.

**Fix.** On a file system, a commit with a request id also leaves a receipt in the table's root, which `rm -r out/*` does not remove. A job that has a receipt and no
commit may create the table, or fill partitions that have no files. Otherwise it fails, and writes nothing. Each attempt to commit checks that against the version that it builds on.

The receipt follows the commit, because the retry of a client that was killed before its commit must not count as late. A retry that finds the commit adds a missing receipt.
Until one of the two has happened, no attempt has reported success, so the request is still open, and is not older than any other.

**The fix at first refused reruns in their order.** After `rm -r out/*`, only the first rerun of each partition succeeded, so a pipeline that was run again stopped with its
oldest rows in the table. Receipts are numbered, so a job may now write anywhere if every commit in the log is from a job with a lower number. A receipt that a retry adds
has the number 0, and is in no order with any other, because other jobs may have committed before it was added. A rerun that writes plain files, as the same command does
once the log is gone, at first took that 0 for the oldest number. An older request then replaced its rows, or its own were skipped, with exit code 0. Both now fail.

**Test.** `the_requests_of_a_deleted_delta_table_can_be_run_again_in_their_order`, `a_receipt_that_a_retry_adds_does_not_order_the_reruns_of_a_delta_table`,
`a_delta_receipt_that_a_retry_adds_does_not_order_the_reruns_of_plain_files`,
`a_retry_from_before_a_delta_table_was_deleted_leaves_newer_partitions_alone` and `a_retry_from_when_a_folder_was_a_delta_table_leaves_newer_partitions_alone` in
`crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** One hidden folder, which stays, and one fsync for each commit with a request id. Once the new table has a commit from a later request, or from any other writer,
a rerun can only fill partitions that have no rows, and a table without partitions counts as one. The others need a new request id, or the folder must be removed itself.
The same holds for a request whose id the table has let expire. A client of 0.2.0 leaves no receipts, and does not create a table in a folder that has some.
Nor does Spark's `CREATE TABLE … LOCATION`, although its `save` and `deltalake` do. With 50,000 receipts, an append took about 0.3 s longer.

**What is out of reach.** `rm -r out`, and the deletion of a prefix in S3, leave nothing of the output, whatever its format. A retry then cannot be told from a first export to a new place, which
[a request may ask for](../../docs/guide/scripts.md#reusing-a-request-id). The deletion of the log alone in S3 is [bug 236](late-retry-into-a-deleted-delta-log-in-s3.md).
