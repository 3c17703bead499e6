# Other new days refused the retry of a day that nobody had touched

Bug 2840, found by an independent model tester of the latest fixes.

**How it showed.** A folder had 300 partitions a day. The client of one day was killed, another day was written, and the retry exited with 1 for a partition that had never existed.

**Cause.** The fix of bug 2726 took a partition for deleted if the folder's Bloom filter had gained it. The other day's 1,200 bits completed one or two of the retry's partitions by chance.

**Fix.** The partitions that exist now are added to the baseline's filter first, so only bits that no present partition explains count. The tester's proposal, to ignore hits that chance could explain, would have let a real one through too.

**Test.** `a_retry_writes_its_day_although_other_days_have_come` in `tools/reproductions/late_deliveries.py`.

**Cost.** Present partitions can cover a deleted one's bits, as past ones could before: for one partition, that is 1% at 1,500 partitions and 35% at 6,000. Other days that came and went can still refuse a retry by chance.
