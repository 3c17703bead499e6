# `array_distinct` and `to_json` merged the versions 1.1 and 1.10

Bug 1244, found by an independent model tester of [one type for each column](../one-type-for-a-column.md). That change caused it, by bringing back what 0.3.0 did.

**How it showed.** Four versions counted as three.

**Cause.** The trace took a function of a nested value for plain computing.

**Fix.** Such a function counts as a match, and one that writes JSON as a return.

**Test.** `versions_are_not_merged_within_an_array_or_json` in `tools/reproductions/sampled_types.py`.

**Cost.** Prices with both 12.5 and 12.50 need `types` before most functions of arrays.
