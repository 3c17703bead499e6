# A brand far from the sum was taken for a rounded total

Bug 1330, found by an independent model tester of the fixes to input. The fix of [bug 1321](rounded-total-taken-for-a-row.md) caused it, and no release had it.

**How it showed.** `Total,2` was refused below 1,000 rows that add up to 100, and `Total,8` below 4, 4 and 2.

**Cause.** Each row added half a unit to the slack, as if all had been rounded the same way.

**Fix.** The slack is at most half of the larger of the sum and the total, and stays below the worst case.

**Test.** `a_brand_far_from_the_sum_is_no_total` in `tools/reproductions/sampled_types.py`.

**What failed.** A bound of 3.4 standard deviations caused [bug 1333](1333-totals-of-rows-rounded-one-way.md).

**Cost.** None.
