# Strings in JSON arrays matched other strings, or were stored as other text

Bug 964, found by an independent model tester of the input fixes.

**How it showed.** `array_contains(zips, '0123')` held for `"123"`. An INSERT into a STRING field stored `1.2.2020` as `2020-02-01`, and `NA` as NULL. No release had it.

**Cause.** The fix of bug 769 typed the parts of arrays as columns, but the uses that guard a column did not reach them.

**Fix.** A code counts in any function, constant array or lambda, and for whatever is computed from the column. So does the pattern of `to_date`. A nested cast prints the parts that become text. A quoted marker counts as rewritten.

**Test.** `strings_in_arrays_are_not_silently_changed` in `tools/reproductions/sampled_types.py`.

**Cost.** A code beside an array is held against all of its quoted fields that the statement uses.

**What was rejected.** Leaving strings in arrays as text would bring back the maximum of 9 and 100.
