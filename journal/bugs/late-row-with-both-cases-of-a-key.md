# A late row with both `t` and `T` gave one for the other

Bug 920, found by an independent model tester of the SQL fixes. No release had it.

**How it showed.** `sum("t")` added a value of `T`.

**Cause.** The fix of bug 881 made the keys one column from the sample, and the scan then chose one of a row's two.

**Fix.** The scan fails at a row that has two spellings of one column or of one field.

**Test.** `a_late_row_with_both_cases_of_a_key_does_not_give_one_for_the_other` in `tools/reproductions/sampled_types.py`.

**Cost.** Such a file needs `sample_rows=all`. A test of formats expected the exact spelling to win, which is another answer than the whole sample gives. It now expects the failure.
