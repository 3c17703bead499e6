# A replacement that 0.2.0 had published was called failed

Bug 4062, found by an independent model tester of upgrades.

**How it showed.** After an upgrade, the retry of a request that had succeeded exited with 1, and closed its id.

**Cause.** That release left no receipt and recorded no delivery. The retry has no baseline, so it is refused, and that refusal ended the request.

**Fix.** If a request's job has no origin, which clients of 0.3.0 and earlier did not record, a refused replacement in a plain folder exits with 4 and closes nothing.

**Test.** `an_old_replacement_without_a_receipt_is_not_called_failed` in `tools/reproductions/late_deliveries.py`.

**Cost.** Such a request of 0.2.1 or 0.3.0 that never published also exits with 4, and not with 1.
