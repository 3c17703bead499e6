# `totals=skip` dropped a numbered row of pandas

Bug 965, found by an independent model tester of the input fixes.

**How it showed.** The row `1,Total,30` of a fuel station was left out of a sum. No release had it.

**Cause.** The fix of bug 782 stepped over the index, also when it chose the rows to skip.

**Fix.** A label behind an index is refused, and never skipped.

**Test.** `skipping_totals_keeps_a_numbered_row_of_pandas` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
