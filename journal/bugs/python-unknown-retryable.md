# Python called an unknown write retryable without a request id

Bug 866, found by an independent model tester of the clients and connectors.

**How it showed.** A program that retried on `retryable` inserted its row twice.

**Cause.** `OutcomeUnknownError.retryable` was always true.

**Fix.** It is true only with a `request_id`, and for `connect`, which writes nothing.

**Test.** `python_calls_an_unknown_write_retryable_only_with_a_request_id` in `tools/reproductions/connectors.py`.

**Cost.** A query that only reads also needs a request id to be called retryable.
