# A retry brought back a partition that had come and gone

Bug 2726, found by an independent model tester of request records and late deliveries.

**How it showed.** A request for a new day was killed. Another wrote that day, and an operator deleted it. The retry of the first put its older rows there.

**Cause.** The day was absent at the baseline and at the retry, so nothing seemed to have changed.

**Fix.** The baseline has a copy of the folder's Bloom filter of past partitions, and a partition that the filter has gained counts as changed. A digest of the filter would be
smaller, but any other new day would then refuse the backfill of a deleted one. A replacement now adds to the filter after its commit, since its own retry would otherwise be refused.

**What remains.** The filter does not learn of another program's partition, or of one that comes a second time, and a folder may have none. A baseline near its size limit leaves it out.

**Test.** `a_late_delivery_does_not_refill_a_partition_that_has_come_and_gone` in `tools/reproductions/late_deliveries.py`.

**Cost.** 2 KiB in the plan of a replacement, and in its record while that is open. Other new partitions can set a partition's last bit by chance, and so refuse its retry. That proved common, and became [bug 2840](2840-other-days-refused-a-retry.md).

What is left has an expected failure in `tools/reproductions/retry_limits.py`.
