# Python called a statement retryable that had saved its table

Bug 903, found by an independent model tester of the clients and connectors.

**How it showed.** With `save` and `output` on a full disk, a program that retried on `retryable` incremented its table twice.

**Cause.** The `error` event did not say that only the export had failed.

**Fix.** The event has `saved`, and such an error is retryable only with a `request_id`.

**Test.** `python_does_not_call_a_statement_retryable_that_has_saved_its_table` in `tools/reproductions/connectors.py`.

**Cost.** None.
