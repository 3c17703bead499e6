# A last row `Dim Sum,9` was taken for a total

Bug 2530, which is the rest of 1555, found by an independent model tester of files.

**How it showed.** A menu that ended with that dish was refused, below rows with 12 and 4.

**Cause.** A last row that starts with a label was doubted whatever its numbers were, since a total may be a mean.

**Fix.** A name that ends with `Sum` claims a sum, and so can be disproved. The row is data if each of its numbers is less than one above it, no number there is negative, and it neither repeats a field of the row before nor adds up its group.

`Total Fitness,9` and `Dim Sum,40` still need `totals`. The first may be a mean, and the second the sum of a report that shows only some rows. Accepting them would be a guess.

**Test.** `a_name_that_ends_with_sum_is_data_if_it_is_less_than_a_row` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
