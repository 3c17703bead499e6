# Every retry exited with 4 if the output had been written before

Bug 237, which came from the fix of [bug 235](paused-client-of-a-finished-request.md). No release has it.

**How it showed.** A request wrote its `--output` on one cluster, and its job failed on another. Every retry there exited with 4 and asked for a retry, so a loop on 4 never
ended. The same happened if a bad argument was found late, such as `--format` beside `--output` for a statement that ends in the client.

**Cause.** Any complete output made a failure unknown, on the assumption that a retry would succeed. But a retry meets the same failed job, or the same argument.

**Fix.** If the output was complete for this very request when the command began, and the command asks for nothing else, it has succeeded: the failure is a warning.
Otherwise, beside such an output, a failure that a retry would meet again kept its exit code. That still holds for a bad argument, but for code 1 it was [bug 370](exit-code-1-beside-a-written-output.md).

**Test.** `a_request_whose_job_has_failed_has_an_outcome_if_another_cluster_wrote_its_output` and `a_bad_argument_stays_refused_if_the_output_was_written_before` in
`crates/programs/cli/tests/commands/request_ids.rs`.

**Cost.** None. Such a command exits with 0 although `job show` says that its job on this cluster failed.
