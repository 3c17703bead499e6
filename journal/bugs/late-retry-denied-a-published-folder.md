# A retry failed beside the folder that had its job's rows

Bug 1121, found by a model's review of the tests, one of which accepted it.

**How it showed.** Of several `job wait --output`, a late one exited with 1 or 2, and advised removing the folder.

**Cause.** A plain export without a request id left nothing that named its job.

**Fix.** The folder gets an extended attribute with digests of the job and of its files' paths. Where that cannot be set, a late delivery leaves a receipt.

**What failed.** A receipt for every export was weighed, and would put a hidden folder into outputs that have had none.

**Test.** `retries_race_to_publish_what_a_job_staged_in_a_new_folder` in `crates/programs/cli/tests/storage/direct.rs`, which now requires exit 0 of every client.

**Cost.** One listing of the new folder. Without extended attributes, a `job wait` that follows the job's own client is still refused.
