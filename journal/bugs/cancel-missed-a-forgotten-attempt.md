# The oldest of over 16 attempts committed after a cancellation

Bug 1114, found by an independent model tester of the fixes to request ids.

**How it showed.** A retry had exited with 1, and the paused first attempt then changed the table.

**Cause.** A claim forgot its oldest attempt, and passed any that it did not know.

**Fix.** An attempt claims once, and may commit only while it is listed. Attempts that had begun to commit leave an entry that never gives up.

**What failed.** Checking every job against the claim refused each UPDATE at its first job, which has another id.

**Test.** `a_cancel_stops_more_than_16_attempts` in `tools/reproductions/timed.py`, and `crates/control/control/tests/scenarios/old_claims.rs`.

**Cost.** The oldest of over 16 live attempts is refused. A swap of one job with a request id takes one more log entry.
