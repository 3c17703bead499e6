# A quoted NaN made a JSON array of numbers one of strings

Bug 1323, found by an independent model tester of the fixes to input.

**How it showed.** `[1.5, "NaN"]`, which is how Spark writes an array of doubles, was an array of strings. The same values in a column, or after the sample, were doubles.

**Cause.** Any string kept a part of an array text.

**Fix.** The spellings of NaN and infinity do not count as strings there. An array with no finite number, or with another string, is still text.

**Test.** `a_quoted_nan_leaves_an_array_of_numbers` in `tools/reproductions/sampled_types.py`.

**Cost.** Such an array has another type than in 0.3.0.
