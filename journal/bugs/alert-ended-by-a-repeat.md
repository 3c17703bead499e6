# A repeated request ended another's alert

Bug 870, found by an independent model tester of release 0.3.0.

**How it showed.** Today's partition failed, a scheduler repeated yesterday's command, and the alert ended although nothing was written.

**Cause.** Any success that named the output ended its alert.

**Fix.** A statement says whether it found its work done. It then ends only an alert of its own request, which an attempt with an unknown outcome raised.

**Test.** `a_statement_that_writes_nothing_ends_no_alert` and `a_retry_that_writes_nothing_leaves_the_alert_of_a_later_failure` in `tools/reproductions/monitoring.py`.

**Cost.** Two optional fields in format 13. The fix takes effect when the upgrade is finalized.

**Also considered.** One alert for each request would never end if the next try has a new id.
