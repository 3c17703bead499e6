# Other new days refuse the retry of a day that nobody has touched

Bug 2840 and bug 2872, found by two independent model testers of the latest fixes.

**How it showed.** A folder had 300 partitions a day. The client of one day was killed, another day was written, and the retry exited with 1 for a partition that had never existed.

**Cause.** The fix of bug 2726 takes a partition for deleted if the folder's Bloom filter has gained it. The other day's 1,200 bits completed one or two of the retry's partitions by chance.

**Fix.** None yet. The first attempt, in 2249fa72, ignored bits that the present partitions explain. That ended the refusal, but those bits also cover real deletions: after 4,000 other new partitions, 5 of 24 retries brought a deleted day back with exit code 0, which is bug 2872. It was undone, since a refusal is safe. The next thing to try is a count of the partitions ever added, beside the filter. If it has grown by no more than the new partitions that are present, none has come and gone.

**Test.** `a_retry_writes_its_day_although_other_days_have_come` is an expected failure, and `a_deleted_partition_is_not_refilled_among_many_new_ones` holds. Both are in `tools/reproductions/late_deliveries.py`.

**Cost.** Such a night needs a new request id.
