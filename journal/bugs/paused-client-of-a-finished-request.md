# A paused client exited with 1 although another had finished its request

Bug 235. It was found by [the history checker](../promise-checks.md) with seed 271304. 0.2.0 has it too.

**How it showed.** Two clients sent the same request id for a statement of two jobs. One was paused for 18 s during the first job, and the other published the result. The paused one then
exited with 1, which promise 5.3 reserves for a request that has published nothing. The request published only once, and a further retry exits with 0.

**Cause.** The paused client had lost its lease on the first job's result, and could not read it. It had asked about the request id only when it began. Any other failure
before the final job did the same: an earlier job that failed or was cancelled, Ctrl-C, or an output that could not be checked.

**Fix.** Every failure of `run` with a request id passes through one check, in `other_attempts.rs`. The exit code becomes 4 if the output is complete under that id, if the
final job is open or has succeeded, if an earlier job with that id as its label is open, or if the cluster cannot be asked. `job wait` checks the output too. Python runs the
command, and so raises `OutcomeUnknownError`. Flight SQL has no request ids.

The check never reports success, so it need not compare the statements: the retry does that. Exit code 2 stays for a bad argument and for a reused id. It becomes 4 only if
the cluster did not know the request at first, and the cluster or the output now has its fingerprint.

**What it cannot see.** An attempt that is planning, or is in the client's part of its statement, has no job. To the failing client it is the same as one that starts later,
and nothing has been published when the 1 is decided. An output that cannot be read within 10 s counts as not written, so that a failed export still exits with 1.

**Test.** `a_client_whose_earlier_job_fails_does_not_deny_what_another_attempt_publishes` in `crates/programs/cli/tests/commands/request_ids.rs`,
`job_wait_does_not_deny_an_export_that_another_client_has_made_meanwhile` in `crates/programs/cli/tests/storage/publishing.rs`, and
`a_paused_client_reports_no_failure_once_another_has_finished_its_request` in `tools/reproductions/history_cases.py`.

**Cost.** None on success. A failure with a request id takes a new connection, two more requests to the leader, and one more check of the output. Without a majority it waits for
`--leader-timeout` or a second Ctrl-C, and exits with 4. A job that a killed client has left running also gives 4, until it ends.
