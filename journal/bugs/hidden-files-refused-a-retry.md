# Hidden files in an emptied input folder got a retry refused

Bug 242, found while checking the fixes for 0.2.1. Release 0.2.0 has it too.

**How it showed.** A request read a folder that Spark had written. After `rm -r in/*`, which leaves the `.crc` files, its retry exited with 2, although a retry whose whole input
was deleted should get the same job.

**Cause.** An input counted as deleted only if its folder had nothing but receipts, because a glob can read hidden names.

**Fix.** Names that start with a dot count only if a part of the glob starts with one. No other listing reads them. Names that start with `_` still count, since `_delta_log` is one.

**Test.** `a_retry_gets_its_job_if_only_hidden_files_are_left_of_its_input` in `crates/programs/cli/tests/storage/publishing.rs`.
`a_reused_request_id_is_refused_if_its_hidden_input_has_changed` in `tools/reproductions/output.py` still holds.

**Cost.** None.
