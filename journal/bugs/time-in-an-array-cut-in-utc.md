# `substr` of a time in a JSON array saw it in UTC

Bug 1108, found by an independent model tester of the fixes to input.

**How it showed.** The hour of `"2027-01-31T09:30:00+02:00"` was `07`.

**Cause.** The analysis could not tell `length` of an array from `substr` of its element, so it dropped the doubt.

**Fix.** Uses are traced for each leaf, and the statement is refused. [One type for each column](../one-type-for-a-column.md) has the model.

**Test.** `a_time_in_an_array_is_cut_as_it_is_written` in `tools/reproductions/passed_values.py`.

**Cost.** It needs `types` or a cast, as does `substr` of such a column's maximum.
