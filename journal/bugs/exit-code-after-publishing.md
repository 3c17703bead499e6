# A command exited with 1 or 2 after it had published

Bug 27 and bug 45 of the audit of `bdc434ae`.

**How it showed.** Ctrl-C during a commit gave "cancelled by Ctrl-C" and exit code 1, although the rows were in the table, so a repeat inserted them
twice. So did a full disk under standard output or `--report`.

**Cause.** The exit code came from the last error alone, and Ctrl-C dropped the work whatever that had sent.

**Fix.** One `PublicationRecord` says whether nothing was sent, a change was sent, or a change was published. Every save, drop, rename, `_SUCCESS` and
Delta commit goes through it. Ctrl-C closes the record, so that nothing more can be sent, and waits if a change is on its way. Any failure after a
change has exit code 4, except for the documented code 1 of a save whose export failed. An error in the step that publishes a folder is an unknown
outcome too.

**Test.** `ctrl_c_waits_for_a_commit_that_has_been_sent` and `a_failure_after_publishing_has_exit_code_4` in
`crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The first Ctrl-C waits for a commit that has begun, which in S3 includes completing the uploads. Some failures that had exit code 1 or 2 now
have 4.

**`job wait` was missed at first.** It left at the first Ctrl-C, with exit code 4, even between the swaps of two partitions. Its delivery now handles
Ctrl-C as that of `run` does. The test is `ctrl_c_in_job_wait_also_waits_for_a_commit_that_has_been_sent`.

**Undone swaps were not synced.** If a swap of `--replace-partitions` failed, those before it were undone and the exit code was 1, but a power cut could still keep
a swap and lose its reversal. The folders are now synced first. The test is `a_failed_replacement_is_undone_durably` in `tools/reproductions/output.py`.
