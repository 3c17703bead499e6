# A long number beside a quoted NaN failed the scan

Bug 1328, found by an independent model tester of the fixes to input. The fix of [bug 1323](quoted-nan-in-an-array.md) caused it, and no release had it.

**How it showed.** `[9007199254740993, "NaN"]` was refused, with advice to sample more of its one line.

**Cause.** The array was typed as doubles, which do not hold that number.

**Fix.** A quoted NaN counts as a string unless a double holds every sampled value.

**Test.** `a_long_number_beside_nan_in_an_array_is_read` in `tools/reproductions/sampled_types.py`.

**Cost.** Such an array is text, as in 0.3.0.
