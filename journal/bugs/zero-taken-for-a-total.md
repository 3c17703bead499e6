# A zero beside the brand `Total` is taken for a total

Bug 1285, found by an independent model tester of the last fixes.

**How it showed.** The file was refused, because 0.00 stood below +0.01 and -0.01.

**Cause.** `add_up_to` accepts a total of zero, and one column is enough.

**Still open.** `totals=keep` reads the file.

**What failed.** A zero counted only if every other number after the label was a sum too. A ledger's total beside a year was then a row ([bug 1326](ledgers-total-beside-a-year.md)), which is worse, so that was undone.

**Test.** `a_zero_beside_the_brand_total_is_no_total` in `tools/reproductions/sampled_types.py`, which is expected to fail.
