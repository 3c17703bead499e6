# A zero beside the brand `Total` is taken for a total

Bug 1285, found by an independent model tester of the last fixes.

**How it showed.** The file was refused, because 0.00 stood below +0.01 and -0.01.

**Cause.** `add_up_to` accepts a total of zero, and one column is enough.

**Fix.** A zero counts only if every other number after the label is a sum too.

**Test.** `a_zero_beside_the_brand_total_is_no_total` in `tools/reproductions/sampled_types.py`.

**Cost.** A ledger's total of zero beside a mean or a closing balance is a row, as in 0.3.0, unless its label is in the first column.
