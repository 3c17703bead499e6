# The retry of an INSERT exited with 2 after its table was dropped

Bug 2048, found by an independent model tester of request ids.

**How it showed.** The request had succeeded, and the Delta log still had its receipt.

**Cause.** To compare the retry's input, the client listed all of the statement's tables, including the one that it changes, which the digest leaves out.

**Fix.** That table is not opened. If another input cannot be listed, the retry exits with 4, because exit code 2 would say that nothing was published.

**Test.** `a_retry_succeeds_although_its_table_was_dropped_since` in `tools/reproductions/records.py`.
