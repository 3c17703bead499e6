# An unknown outcome was shown as a failure

Bug 713, found by an independent model tester of the known issues.

**How it showed.** `job show` said `failed` for an export whose client was killed after its commit.

**Cause.** Reports had only the states of a job.

**Fix.** They have the state `unknown`. See [one outcome for a statement](../one-outcome.md).

**Test.** `a_statement_that_has_published_is_not_reported_as_failed` in `tools/reproductions`.

**Cost.** A script that polls `state` must accept the new value.
