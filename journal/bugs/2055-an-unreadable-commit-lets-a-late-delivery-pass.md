# An unreadable commit let a late delivery undo a RESTORE

Bug 2055, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** S3 refused to read one commit, and `job wait` replaced the partition that this commit had restored.

**Cause.** An error counted as a commit without actions, which ended the search for changes. Receipts that could not be listed counted as none, too.

**Fix.** Every commit since the baseline must be read. An error fails the delivery, and a missing commit refuses it. An error in listing receipts fails the export. [Late deliveries](../late-deliveries.md) has the design.

**Test.** `a_late_delivery_to_s3_undoes_no_rollback` in `tools/reproductions/late_deliveries.py`.

**Cost.** An export to a Delta table in S3 needs the right to list `.tidewater-written-by-jobs`.
