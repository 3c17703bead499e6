# A slow attempt doubled the rows of a finished folder in S3

Bug 54 of the audit of `bdc434ae`.

**How it showed.** A retry finished the folder while the first client was still running. That one then completed its own uploads, whose names
differed, and both exited with 0.

**Cause.** The protocol assumed that all attempts of an owner have the same files. That is false without a cluster, and for a statement that ends in
the client.

**Fix.** Each attempt records its uploads in `_STARTED` by a conditional write before it completes them. An attempt with another result aborts those
and takes the record over. `_SUCCESS` is such an upload too, so an attempt that was overtaken cannot create it, and it deletes only what it listed
while it was current. A result that was superseded cannot come back, because a slow deletion could still hit its files.

**Test.** `an_attempt_that_was_overtaken_changes_nothing_in_s3` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** An export to S3 with `--request-id` makes about eight more requests, and needs `If-Match` on writes. `_STARTED` has more lines, which 0.2.0
ignores. A running client of 0.2.0 cannot be fenced. If two attempts with different results were both killed, a retry with the first of them is
refused until the folder is removed. With `--request-id`, S3 reports `_SUCCESS` as a completed multipart upload, so a notification that
waits for it must match `s3:ObjectCreated:*`, and not only `Put`.
