# A zero beside the brand `Total` is taken for a total

Bug 1285, found by an independent model tester of the last fixes.

**How it showed.** The file was refused, because 0.00 stood below +0.01 and -0.01.

**Cause.** `add_up_to` accepts a total of zero, and one column is enough.

**Fix.** None has been tried yet. The tester suggests this: let a zero prove nothing if another column is no sum.

**Test.** `a_zero_beside_the_brand_total_is_no_total` in `tools/reproductions/sampled_types.py`. It is expected to fail.

**Cost.** None so far.
