# `kg <> 'NA'` failed on a column of numbers

Bug 892, found by an independent model tester.

**How it showed.** A filter that 0.2.1 ran failed on the cast of `'NA'`.

**Cause.** The column was text in 0.2.1, and has been numeric since `NA` is NULL.

**Fix.** A number, a date or a Boolean is unequal to such a marker in `<>`, NOT IN and `nullif`, in any table. `=` is refused with the advice to write IS NULL, since an empty field is NULL too.

**Test.** `a_filter_may_leave_out_the_null_marker` in `tools/reproductions/sampled_types.py`.

**Cost.** Spark fails these comparisons.

**What was rejected.** Reading the column as text would make `max(kg)` and `ORDER BY kg` depend on the filter's words.
