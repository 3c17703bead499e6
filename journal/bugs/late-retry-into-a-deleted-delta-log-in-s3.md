# A late retry replaced newer rows in S3 after a Delta log had been deleted

Bug 236, which the fix of [bug 240](late-retry-into-a-deleted-delta-table.md) left. Release 0.2.0 has it too.

**How it showed.** One request wrote a day to a Delta table in S3. Only `_delta_log` was deleted, and a second request wrote the corrected day. A late retry of the first
then put the old rows back, with exit code 0.

**Cause.** In S3, only the log recorded which jobs had committed. Receipts had been left out there, because the deletion of a prefix removes them too.

**Fix.** A commit with a request id leaves a receipt in S3 too, and the rules of bug 240 apply unchanged. Receipts are small objects in `.tidewater-written-by-jobs/`.
Delta readers see only what the log lists, and `VACUUM` skips names that start with a dot. They share one folder, so that they never fill the first page of a listing of the root.

If the store refuses to list or to write receipts, the commit goes on without them, so a policy that allows only `_delta_log/` and `tidewater-*` works as before. An outage is
not taken for a refusal: before the commit it fails the export, and after it the exit code is 4, and the retry adds the receipt.

The old data folders outlast the log too, and need no further rights. But they are written before the commit, so the retry of a killed client would count as late.

**Test.** `a_retry_from_before_a_delta_log_in_s3_was_deleted_leaves_newer_partitions_alone` and
`a_delta_commit_in_s3_needs_no_right_to_its_receipt_and_a_retry_adds_one_that_failed` in `crates/programs/cli/tests/storage/publishing.rs`, and
`a_late_retry_does_not_replace_newer_rows_in_s3_after_the_delta_log_was_deleted` in `tools/reproductions/output.py`.

**Cost.** Each commit in S3 lists the receipts, which takes one request for each 1,000. With a request id it lists them again, and writes one object, which stays. The limits on
reruns in bug 240 now hold in S3, also for a request whose id the table has let expire. A client of 0.2.0 does not create a table under a prefix that has receipts.

**What is out of reach.** A commit has no receipt if it was made by 0.2.0, or by a client that may not write one, until a retry adds it. A client that may not list receipts
does not see them. The deletion of the whole prefix leaves nothing by which to know a retry.
