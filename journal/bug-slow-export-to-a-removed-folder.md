# A slow export to S3 took another job's folder for its own

Found while checking the fixes for 0.2.1.

**How it showed.** An export stalled. Its folder was removed, as the refusal of a second job advises, and that job then wrote there. When the first
went on, it exited with 0 on seeing the other's `_SUCCESS`. If the other had not finished yet, the first deleted its files.

**Cause.** `_STARTED` was compared with the owner only before the tasks ran.

**Fix.** It is compared again after every listing, and before a `_SUCCESS` that is already there counts as success. A client that stalls between
that check and its next request can still add a file to the other job's folder. It then fails, unless that file is `_SUCCESS`.

**Test.** `a_slow_export_leaves_a_folder_in_s3_alone_once_another_job_has_it` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Two more requests for each export to S3, or three with `--request-id`.
