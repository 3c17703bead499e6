# A late retry replaced newer rows after the output had been removed

Bug 690, found by an independent model tester of the known issues.

**How it showed.** An export, `rm -r out`, a corrected export and a retry of the first left the first one's rows.

**Cause.** The order of requests was kept only in the output's receipts, which went with it.

**Fix.** The order is now kept with the job's result in the cluster. See [the order of requests](../order-of-requests.md).

**Test.** `a_late_retry_spares_newer_partitions_of_an_output_that_was_removed` in `tools/reproductions`.

**Cost.** That of bug 689.
