# A reply to DeleteObjects aborted a worker

Bug 2414, found by an independent model tester of object stores.

**How it showed.** The store reported a failed key under another spelling, and the worker or VACUUM panicked.

**Cause.** The library unwraps the position of each failed key among the request's.

**Fix.** The library no longer sees the errors of single keys: see [bug 2413](2413-a-refused-deletion-was-an-outage.md).

**Test.** `an_error_for_an_unknown_key_does_not_abort_a_worker` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
