# Twenty FULL JOINs could not share a key

Bug 895, found by an independent model tester.

**How it showed.** A chain of twenty `FULL JOIN … USING (k)` was refused as too large.

**Cause.** Each merged key is a `coalesce` of the one before, which has its first operand twice.

**Fix.** Lowering flattens a `coalesce` inside another, so written ones gain too.

**Test.** `twenty_full_joins_may_share_a_key` in `tools/reproductions/column_names.py`.

**Cost.** None.
