# An aggregate ordered an array's quoted numbers as text

Bug 1243, found by an independent model tester of [one type for each column](../one-type-for-a-column.md). That change caused it, by bringing back what 0.3.0 did.

**How it showed.** `string_agg(e, '/' ORDER BY e)` put 10 before 9, and `arg_min` and `percentile_disc` picked the wrong row.

**Cause.** The trace skipped sort keys, because they also hold the values that break ties. It did not know two kinds of aggregate, and counted only the first leaf of a nested key.

**Fix.** All of those count, and the keys that only break ties have a note.

**Test.** `an_aggregate_does_not_order_an_arrays_quoted_numbers_as_text` in `tools/reproductions/sampled_types.py`.

**Cost.** Sorting by a whole array of structs needs `types` if any field has quoted numbers.
