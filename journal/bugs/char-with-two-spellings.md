# A table's files had a CHAR with and without its padding

Bug 1275, found by an independent model tester of SQL values.

**How it showed.** DuckDB found two values in what `table get` wrote.

**Cause.** The first fix of bug 1103 trimmed inserts, but not saved results.

**Fix.** That fix is reverted, and the cast to a CHAR column pads.

**Test.** `a_downloaded_char_has_one_spelling` in `tools/reproductions/passed_values.py`.

**Cost.** None.
