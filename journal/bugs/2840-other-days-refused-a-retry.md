# Other new days refuse the retry of a day that nobody has touched

Bug 2840 and bug 2872, found by two independent model testers of the latest fixes.

**How it showed.** A folder had 300 partitions a day. The client of one day was killed, another day was written, and the retry exited with 1 for a partition that had never existed.

**Cause.** The fix of bug 2726 takes a partition for deleted if the folder's Bloom filter has gained it. The other day's 1,200 bits completed one or two of the retry's partitions by chance.

**What failed.** The first attempt, in 2249fa72, ignored bits that the present partitions explain. That ended the refusal, but those bits also cover real deletions: after 4,000 other new partitions, 5 of 24 retries brought a deleted day back with exit code 0, which is bug 2872. It was undone, since a refusal is safe.

**Fix.** Beside the filter, the folder has a sum of the hashes of all partitions that were added while they were absent. The baseline has that sum in place of the filter. If the sum has not moved, or has moved by exactly
the new partitions that are present, none has come and gone, and the filter is not asked. Otherwise the retry is refused for any absent partition that the filter may have.

| Option | Outcome |
|---|---|
| A count of additions | A partition of another program, which is present and not counted, would hide one that is counted and gone |
| A sum of the present partitions, and a count of foreign changes | Deleting the oldest day, as every night does, would be such a change |
| Adding to the sum only what sets a new bit | That is bug 2872 again |

A resumed replacement may count a partition twice, and another program's are counted late or never. Both only make the sums differ.

**Test.** `a_retry_writes_its_day_although_other_days_have_come`, `a_deleted_partition_is_not_refilled_among_many_new_ones` and
`a_late_delivery_does_not_refill_a_partition_that_has_gone_a_second_time` in `tools/reproductions/late_deliveries.py`.

**Cost.** One more listing of each replaced partition. If the sums differ, the retry of a backfill of a deleted partition is refused, which the filter's copy allowed.
