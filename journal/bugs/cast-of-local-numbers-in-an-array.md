# A cast misread the local numbers of a JSON array

Bug 1245, found by an independent model tester of [one type for each column](../one-type-for-a-column.md). That change caused it, by bringing back what 0.3.0 did.

**How it showed.** `TRY_CAST` made 1.2 of `"1.200"` beside `"1.234,5"`, and NULL of every local date.

**Cause.** The strings of an array had a doubt about their order, and none about a cast.

**Fix.** They get their doubts from the same table as columns, which now has both.

**Test.** `a_cast_does_not_misread_an_arrays_local_numbers` in `tools/reproductions/sampled_types.py`.

**Cost.** Such strings must be parsed, or given a type.
