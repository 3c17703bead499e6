# A last row with the category `All` or the brand `Total` was refused

Bug 1241, found by an independent model tester of the fixes to input.

**How it showed.** Such a file needed `totals=keep`, and `totals=skip` failed at any `All`. No release had it.

**Cause.** The fixes of bugs 782 and 956 went by the label alone.

**Fix.** Such a row is refused only if it holds the sum of the rows above, to within 1% in the last row. `All` is also refused below sorted keys if its numbers could be their mean or a distinct count. The task that ends a file reads all of it to tell.

**Test.** `a_last_row_named_all_or_total_is_data_unless_it_adds_up` in `tools/reproductions/sampled_types.py`.

**Cost.** A file is read twice if its last row has such a label. A mean that is labelled in a later column counts as a row, as it did in 0.3.0.

**What was rejected.** Adding up rows in every scan would parse the columns that no statement reads. Sums alone would miss the default margin of `pivot_table`, which is a mean.
