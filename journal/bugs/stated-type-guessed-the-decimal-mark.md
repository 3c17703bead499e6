# A stated DECIMAL settled what `1.200` means

Bug 767, found by an independent model tester of file formats.

**How it showed.** With `types=price:DECIMAL(12,2)`, `1.200` beside `950` between semicolons was 1.2.

**Cause.** The verdict skipped its doubt for any stated type.

**Fix.** Only `decimal` and `thousands` settle it. A first `1.200` after the sample is still read with a decimal point, which belongs to bug 771.

**Test.** `a_stated_type_does_not_guess_the_decimal_mark` in `tools/reproductions/files.py`.

**Cost.** Such a file needs `decimal` beside `types`.
