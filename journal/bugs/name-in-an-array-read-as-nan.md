# A name in a JSON array was read as NaN

Bug 1327, found by an independent model tester of the fixes to input. The fix of [bug 1323](quoted-nan-in-an-array.md) caused it, and no release had it.

**How it showed.** `["Nan", 34]` and `["INF", 34]` gave NaN and infinity.

**Cause.** Any string that parses as such a double was excused, in any case of letters.

**Fix.** Only `"NaN"`, `"Infinity"`, `"-Infinity"`, `"inf"` and `"-inf"` are.

**Test.** `a_name_in_an_array_is_not_read_as_nan` in `tools/reproductions/sampled_types.py`.

**Cost.** An array of numbers with `"nan"` is text, as in 0.3.0.
