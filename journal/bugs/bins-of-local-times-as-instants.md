# The session's zone moved the bins of local times

Bug 665, found by an independent model tester of values and functions.

**How it showed.** The hour that the clocks skip was merged with the next.

**Cause.** The result was cast to an instant.

**Fix.** Local times with a local origin give local bins.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
