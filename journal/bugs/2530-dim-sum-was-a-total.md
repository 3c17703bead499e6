# A last row `Dim Sum,9` was taken for a total

Bug 2530, which is the rest of 1555, found by an independent model tester of files.

**How it showed.** A menu that ended with that dish was refused, below rows with 12 and 4.

**Cause.** A last row that starts with a label was doubted whatever its numbers were, since a total may be a mean.

**Fix.** None: the row needs `totals=keep`.

One was tried, and undone as bug 3334, which an independent model tester found within the hour. It took the row for data if each of its numbers was less than one above it, since a sum of numbers that are not negative cannot be.
That holds only for a sum of all the rows. `Remaining Sum,9` below 50, 7 and 2 is a true subtotal, and it was added in. Checking every subset would not help either, because a report may sum rows that it does not show.
Only knowing that dim sum is a dish tells the two apart.

**Test.** `a_sum_of_some_earlier_rows_is_no_row` in `tools/reproductions/sampled_types.py`, and the expected failure after it.

**Cost.** A wrong answer for an hour, in no release.
