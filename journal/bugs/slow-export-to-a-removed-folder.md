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
Only the store can stop a request that has been sent. In the case that is left, the sender is dead, all that it recorded has been removed, and the store
cannot list uploads. The next export then sees what it would see in a new bucket, so it could only refuse every such store. That was not done: 0.3.0 accepts
them, and the S3 server of the tests is one.

| Considered | Why it was not done |
|---|---|
| Having the stalled export delete its late file | It was built, and lost data. The deletion can stall too, and then removes the file of a retry that has finished the folder. `If-Match` does not help, as the same bytes have the same ETag. The case is `a_stalled_export_deletes_no_file_of_its_own_retry` |
| Refusing a client that may not list uploads | It refuses exports that 0.2.0 allowed |
| Aborting by the ids in `_STARTED` | They are removed with the folder, and a client may have no right to write outside it |
| Completing with `If-None-Match` | The condition is on the file's own key, which is free in the new folder |
| Completing with `If-Match` on an empty placeholder | The placeholder can arrive late itself, and a retry by 0.2.0 would take it for the finished file |
| Uploading to a hidden name in the folder, and copying from there | It was built, and gave wrong answers where there are none now, because nothing can stop a copy that has begun. See below |

## The trial of hidden names

**What was built.** Each attempt uploaded to a new name, `.tidewater-upload-RANDOM`, in the folder. The client completed those uploads, checked `_STARTED`,
copied each file to its name with `CopyObject`, and deleted the hidden files after `_SUCCESS`. An attempt that took over from another result aborted that
one's uploads and deleted its hidden files. In one variant every export did so, and in the other only a client that may not list uploads.

**The run.** The S3 server of `tools/reproductions/output.py` was given a copy that reads its source and then writes its destination. The request that
makes the first export's file visible was held: a completion until it takes effect, and a copy either before or after it has read its source. Meanwhile a
second export ran to its end, and then DuckDB summed the folder's `*.parquet`. The first export had the value 100 and the second 7, so the right sum is 7.
In the last two rows the folder was not removed, and the second export was a retry of the same request, with a `now()` column and the same value, 7.

| May list uploads | Without copies | Always copying: held before, after the read | Copying only without the permission: before, after |
|---|---|---|---|
| Both clients | 7 | 7, **107** | 7, 7 |
| Only the second | 7 | 7, **107** | 7, **107** |
| Only the first | 107 | 7, 107 | 107, 107 |
| Neither | 107 | 7, 107 | 7, 107 |
| A retry, which may | 7 | 7, **14** | 7, 7 |
| A retry, which may not | 7 | 7, **14** | 7, **14** |

The sums in bold are new wrong answers. Those of 14 are [bug 54](slow-attempt-doubles-rows.md) again: nobody removed anything, and both clients exited with 0.
With every export copying, the two open cases held, but only because they stall the first completion, which was then that of a hidden file.

**Why.** The request that publishes a file is either a completion, which an abort stops but a removal does not, or a copy, which a removal stops only
until it has read its source, and which cannot be aborted. A multipart copy, which a file over 5 GB needs, ends in a completion. So copying narrows the bug for
clients without the permission, closes it for none, and takes away the protection that the others have. Not copying with `--request-id` would spare the retries,
and leave the second row.

The trial also failed the export of a client that may read only the markers, which succeeds now. A client that may not delete left every file there twice.

**What the run assumes.** In that server, an abort stops a completion until it has taken effect, as the existing fixes assume too. SeaweedFS's source shows such a copy:
it looks the source up first, and locks and checks only the destination when it commits. Nothing was run against it or against Amazon's S3. In a store that
checks the source again as it commits, the sums would be those of a copy that is held before the read, but a client cannot tell that it has such a store.

## Notes outside the folder

Such stores were later [refused](../safe-output-defaults.md), unless `TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS` is set. With it, the late file could still appear.

**Fix.** The client keeps the list that the store lacks. Before it checks `_STARTED` and completes an upload, it writes the upload's id to `.tidewater-uploads/` at the top of the bucket, and
it deletes that note when it has finished. The folder's next owner aborts what is noted. An abort is all that this needs of the store. Placeholders with `If-Match` were weighed again, but a store
that cannot list uploads is unlikely to honour a condition on a completion.

**Test.** `a_killed_export_adds_nothing_to_the_next_folder_if_its_uploads_are_noted` in `tools/reproductions/output.py`.

**Cost.** With the setting, an export makes five more requests, and is refused if it may not use that prefix. A killed client leaves a small object until the folder's next export.

**Still open:** the notes go if the whole bucket is emptied while a completion is on its way, and an export to the top of a bucket has none. The case in `unfixable.py` does that.
