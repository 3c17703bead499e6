# A retry exited with 1 although its request had written the output

Bug 370, which came from the fix of [bug 237](unknown-outcome-on-every-retry.md). No release has it.

**How it showed.** A request wrote its `--output` on one cluster. A retry that also saved or printed met a failed job on another, and exited with 1.
Promise 5.3 says that nothing was published then, so a script could take a new request id and append the same rows again.

**Cause.** Code 1 was kept so that a loop on 4 would end, and the promise was given an exception.

**Fix.** The code is 4, as for any command that fails after its change was published. The message says that the output stays, and that a retry would fail too. The exception is gone.

**Test.** `a_request_whose_job_has_failed_has_an_outcome_if_another_cluster_wrote_its_output` in `crates/programs/cli/tests/commands/request_ids.rs`, which expected 1.

**Cost.** Such a command exits with 4 on every retry, so a loop on 4 needs a limit. One that asks only for the output still exits with 0.
