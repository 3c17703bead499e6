# The gateway listed a committed lake change as failed

Bug 902, found by an independent model tester of connectors.

**How it showed.** An UPDATE that was cancelled, or whose gateway was stopped, during its commit was applied, and `job list` said `failed`.

**Cause.** The gateway had its own loop over a statement's steps, and no record of what it had sent. A cancellation won over the step that only reports the commit.

**Fix.** The gateway uses the command's driver, with a `PublicationRecord` for each statement. A commit that has been sent is awaited, and a failure after it is an unknown outcome. That covers DROP, RENAME and tiny inserts too. See [one outcome for each write](../commit-driver.md).

**Test.** `the_gateway_does_not_list_a_committed_lake_change_as_failed` in `tools/reproductions/outcomes.py`.

**Cost.** A cancelled statement keeps its turn until its commit is answered.
