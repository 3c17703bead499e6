# An empty column changed other expressions when it became a decimal

Bug 962, found by an independent model tester of the input fixes.

**How it showed.** Beside a union, `coalesce(e, 7) / 3` was 2.333333, and `coalesce(e, '007')` was 7.0. No release had it.

**Cause.** The fix of bug 928 gave the column DECIMAL(1,0) for all its uses.

**Fix.** It gets TINYINT. A statement that also combines the column with text is refused.

**Test.** `an_empty_column_changes_no_other_expression` in `tools/reproductions/sampled_types.py`.

**Cost.** `avg` of such a column is a double, as it is on a day with whole numbers.

**What was rejected.** Keeping the decimal as a second choice. It won whenever the statement divided integers.
