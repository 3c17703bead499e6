# A Delta commit in doubt was called safe to repeat without a request id

Found while checking the fixes for 0.2.1.

**How it showed.** The command exited with 4 and said "Repeating it is safe". It had no request id, so the repeat appended its rows again.

**Cause.** Only the same job is skipped, and a new `run` without a request id is a new job.

**Fix.** Without a request id, the message warns of that, and names the transaction to look for.

**Test.** `a_commit_in_doubt_is_called_safe_to_repeat_only_with_a_request_id` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
