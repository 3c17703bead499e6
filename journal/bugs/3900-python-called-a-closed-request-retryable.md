# Python called a failure retryable whose request id was closed

Bug 3900, suspected by an independent model that compared the manual's pages, and confirmed on a cluster.

**How it showed.** A save with a `request_id` lost its job, and raised a `FaultError` whose `retryable` was true. Every repeat raised the same, so a loop on `retryable` never ended.

**Cause.** `retryable` came from the exception's class, which is older than the closing of request ids.

**Fix.** With a request id, only an unknown outcome and the failed export of a saved table are retryable. The command reports every failure that leaves a write's id open as unknown.

**Test.** `python_does_not_call_a_request_retryable_whose_id_is_closed` in `tools/reproductions/guarantees.py`.

**Cost.** A query that writes nothing, has a request id and is refused before its job is no longer called retryable, although it is.
