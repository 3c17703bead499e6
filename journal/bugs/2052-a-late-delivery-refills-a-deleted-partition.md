# A late delivery refilled a partition that had been deleted

Bug 2052, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** A plain folder's partition was deleted after a job's submission, and `job wait` brought it back.

**Cause.** A missing partition has no time, so it counted as older than the job.

**Fix.** The baseline says which partitions there were. Without one, a delivery adds only a partition that the folder is known never to have had. [Late deliveries](../late-deliveries.md) has the design.

**Test.** `a_late_delivery_does_not_refill_a_partition_that_was_deleted` in `tools/reproductions/late_deliveries.py`.
