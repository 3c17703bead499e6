# A slow export to S3 took another job's folder for its own

Found while checking the fixes for 0.2.1.

**How it showed.** An export stalled. Its folder was removed, as the refusal of a second job advises, and that job then wrote there. When the first
went on, it exited with 0 on seeing the other's `_SUCCESS`. If the other had not finished yet, the first deleted its files.

**Cause.** `_STARTED` was compared with the owner only before the tasks ran.

**Fix.** It is compared again after every listing, and before a `_SUCCESS` that is already there counts as success.

**Test.** `a_slow_export_leaves_a_folder_in_s3_alone_once_another_job_has_it` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Two more requests for each export to S3, or three with `--request-id`.

**A request that had been sent could still add a file** (bug 140). No check in the sender can prevent that, so the next owner does. Every file, now also
`_SUCCESS`, is a multipart upload that starts before a check of `_STARTED`. An export to a folder without `_STARTED` first lists the open uploads and
aborts those with Tidewater's names. That costs up to five more requests, and needs the permissions `ListBucketMultipartUploads` and
`AbortMultipartUpload`. Without them the export goes on unprotected, as it did before, which is a known issue. The tests are
the cases of bug 140 in `tools/reproductions/output.py`, because the S3 server of the other suites cannot list uploads.

**That listing failed every export to a public bucket.** It was always signed, and with `AWS_SKIP_SIGNATURE` there are no credentials to sign with. It is now sent
unsigned, as the other requests are. The test is `an_export_to_a_public_bucket_needs_no_credentials` in `tools/reproductions/output.py`.
