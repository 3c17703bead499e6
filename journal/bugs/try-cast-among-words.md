# TRY_CAST ignored `decimal=,` in a column of mostly words

Bug 929, found by an independent model tester of the SQL fixes.

**How it showed.** `1.200` became 1.2.

**Cause.** Such a column was plain text with no doubt.

**Fix.** A text column whose numbers or dates a cast would misread may not be converted.

**Test.** `try_cast_reads_a_stated_notation_in_a_column_of_mostly_words` in `tools/reproductions/sampled_types.py`.

**Cost.** Such a cast needs `null`, or `types` and `replace`.
