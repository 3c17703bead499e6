# A slow export to S3 took another job's folder for its own

Bug 140, found while checking the fixes for 0.2.1.

**How it showed.** An export stalled. Its folder was removed, as the refusal of a second job advises, and that job then wrote there. When the first
went on, it exited with 0 on seeing the other's `_SUCCESS`. If the other had not finished yet, the first deleted its files.

**Cause.** `_STARTED` was compared with the owner only before the tasks ran.

**Fix.** It is compared again after every listing, and before a `_SUCCESS` that is already there counts as success.

**Test.** `a_slow_export_leaves_a_folder_in_s3_alone_once_another_job_has_it` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Two more requests for each export to S3, or three with `--request-id`.

**A request that had been sent could still add a file** (bug 140). No check in the sender can prevent that, so the next owner does. Every file, now also
`_SUCCESS`, is a multipart upload that starts before a check of `_STARTED`. An export to a folder without `_STARTED` first lists the open uploads and
aborts those with Tidewater's names. That costs up to five more requests, and needs the permissions `ListBucketMultipartUploads` and
`AbortMultipartUpload`. Without them the export goes on, as described below. The tests are
the cases of bug 140 in `tools/reproductions/output.py`, because the S3 server of the other suites cannot list uploads.

**That listing failed every export to a public bucket.** It was always signed, and with `AWS_SKIP_SIGNATURE` there are no credentials to sign with. It is now sent
unsigned, as the other requests are. The test is `an_export_to_a_public_bucket_needs_no_credentials` in `tools/reproductions/output.py`.

**Without those permissions, the late file was read.** A query now refuses a file with an export's name that its folder's `_SUCCESS` does not list.
Skipping it would lose the rows of a file that was moved there on purpose. Only a marker that an export wrote in place counts, which is known by the ETag
of a multipart upload: copying several exports into one folder leaves the last one's list, and Spark leaves an empty marker when it appends.

That costs a query one request for each export that it reads. An export's folder into which files of another were moved without their marker is refused
until its `_STARTED` is removed, and so is a copy in a store that gives copies such an ETag.

**Still open:** the file stays, and other readers see it. So does Tidewater if the result has no files, or its marker does not count.
Only the store can stop a request that has been sent.

| Considered | Why it was not done |
|---|---|
| Having the stalled export delete its late file | It was built, and lost data. The deletion can stall too, and then removes the file of a retry that has finished the folder. `If-Match` does not help, as the same bytes have the same ETag. The case is `a_stalled_export_deletes_no_file_of_its_own_retry` |
| Refusing a client that may not list uploads | It refuses exports that 0.2.0 allowed |
| Aborting by the ids in `_STARTED` | They are removed with the folder, and a client may have no right to write outside it |
| Completing with `If-None-Match` | The condition is on the file's own key, which is free in the new folder |
| Completing with `If-Match` on an empty placeholder | The placeholder can arrive late itself, and a retry by 0.2.0 would take it for the finished file |
| Uploading to a hidden name in the folder, and copying from there | A late copy would fail, as its source is removed with the folder. But every byte is copied, a single copy ends at 5 GB, every export needs the right to delete, and a late hidden file still reaches a glob. It has not been built |
