# A Delta log that lacked its first commits was replayed anyway

Bug 66 of the audit of `bdc434ae`.

**How it showed.** After the oldest commits were deleted with no checkpoint to replace them, queries left out the rows of those commits.

**Cause.** The kernel checks a log for gaps, but not that a log with no checkpoint starts at version 0.

**Fix.** Every snapshot, whether it is read or written to, must start from a checkpoint or from commit 0.

**Test.** `a_delta_log_without_its_first_commits_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Such a version is refused, as Spark refuses it.
