# A retry brought back a partition that had come and gone

Bug 2726, found by an independent model tester of request records and late deliveries.

**How it showed.** A request for a new day was killed. Another wrote that day, and an operator deleted it. The retry of the first put its older rows there.

**Cause.** The day was absent at the baseline and at the retry, so nothing seemed to have changed.

**Fix.** The baseline has a copy of the folder's Bloom filter of past partitions, and a partition that the filter has gained counts as changed. A digest of the filter would be
smaller, but any other new day would then refuse the backfill of a deleted one. A replacement now adds to the filter after its commit, since its own retry would otherwise be refused.

**Later,** [a tally](2840-other-days-refused-a-retry.md) took the place of the baseline's copy. It also shows a partition that comes a second time, or when the filter is full, and fits every baseline.

**What remains, and why.** Nothing learns of a partition that another program adds and deletes between two exports, and a folder may have no filter. Compare two histories after the baseline: another program adds and
deletes our day, or it adds and deletes its own `_temporary` or another day. Both leave the same entries, and a new time on the folder. A retry that is refused in the first is refused in the second, and so after
every write of another program to another partition, which is promised not to conflict. Refusing only if the time has changed and the entries have not would pass our test, and miss the case as soon as one other day arrives.

**Test.** `a_late_delivery_does_not_refill_a_partition_that_has_come_and_gone` in `tools/reproductions/late_deliveries.py`.

**Cost.** The copy took 2 KiB of each plan, and other new partitions could complete a partition's bits by chance, which was bug 2840.

What is left has an expected failure in `tools/reproductions/retry_limits.py`.
