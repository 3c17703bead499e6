# A late delivery undid a rollback

Bug 1900, found by model testers of late retries, and left open by four earlier fixes.

**How it showed.** A retry or `job wait` replaced partitions that an operator had restored, by an exchanged mount, deleted Delta commits, objects copied in S3, or a folder that was moved back and then gained an entry.

**Cause.** The age of rows was inferred from file times and labels, and each of these leaves none that tells.

**Fix.** The delivery is a compare-and-swap on what the request first saw. [Late deliveries](../late-deliveries.md) has the design.

**Test.** `a_late_delivery_undoes_no_rollback` and `a_late_delivery_to_s3_undoes_no_rollback` in `tools/reproductions/late_deliveries.py`.

**Cost.** See the entry on the design.
