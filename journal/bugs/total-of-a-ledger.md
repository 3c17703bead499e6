# The total of a large ledger counted as a row

Bug 1248, found by an independent model tester of the fixes to input, which caused it.

**How it showed.** The sum of a file that ends in `2027,Total,77` was 154.

**Cause.** The fix of bug 1241 saw only the last slice, and assumed that a total is at least that slice's sum. Negative amounts break that.

**Fix.** The task that meets such a label in the last row adds up the whole file.

**Test.** `a_ledgers_total_is_seen_in_any_number_of_slices` in `tools/reproductions/sampled_types.py`.

**Cost.** One task reads that file from its start, unless `totals=keep` is given.
