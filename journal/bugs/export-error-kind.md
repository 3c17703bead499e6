# A value that did not fit its export was reported as a fault

Bug 868, found by an independent model tester who worked as a user.

**How it showed.** Python raised the retryable `FaultError` for 1.5 in a Delta column of integers.

**Cause.** Every failure after the job got the kind `faults`.

**Fix.** It keeps its cause's kind. `invalid` becomes `data`, and `refused` becomes `faults`, so the exit code stays 1.

**Test.** `python_does_not_call_an_export_of_a_bad_value_retryable` in `tools/reproductions/connectors.py`.

**Cost.** None.
