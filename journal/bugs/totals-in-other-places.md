# Totals in the first row, in the middle or after an index were data

Bug 782, found by three independent model testers.

**How it showed.** Sums were doubled.

**Cause.** `Total` counted only below other rows, weak labels only in the last row, and both only in the first field.

**Fix.** A first `Total` fails once a second row follows. A sampled row fails if any field is a label and a number is the sum of those above. pandas' index is passed over, and `Total` in a later column fails the last row. Such a label never lets `totals=skip` drop a row.

**Test.** `a_total_in_the_first_row_is_not_data` in `tools/reproductions/files.py`. The next two cases there have the other places.

**Cost.** `totals=skip` looks at every field. A lower-case `total` after the sample, and before the last row, is still data.
