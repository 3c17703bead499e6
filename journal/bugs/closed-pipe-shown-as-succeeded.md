# A result that nobody received was shown as succeeded

Bug 726, found by an independent model tester of the known issues.

**How it showed.** A query printed to a closed pipe, and its report said `succeeded`.

**Cause.** The closed pipe became a success before the outcome was recorded.

**Fix.** Such a statement is recorded as cancelled, unless it has published something. Its exit code stays 0.

**Test.** `a_result_that_nobody_received_is_not_shown_as_succeeded` in `tools/reproductions`.

**Cost.** A query that `| head` cuts short is listed as cancelled.
