# The margin of an unsorted pivot table counted as a row

Bug 1322, found in a model's review of the fix of [bug 1241](last-row-named-all.md), which let it through again.

**How it showed.** `Women,10`, `Men,20` and `All,15` had the sum 45. A mean such as `15.125` passed below sorted rows too.

**Cause.** A mean was suspected only below sorted keys, and had to fit in both notations, one of which reads 15125.

**Fix.** The order no longer matters, and one notation is enough.

**Test.** `the_margin_of_an_unsorted_pivot_table_is_not_a_row` in `tools/reproductions/sampled_types.py`.

**Cost.** A category `All` that occurs only in the last row needs `totals=keep`, unless one of its numbers could be no mean or sum.
