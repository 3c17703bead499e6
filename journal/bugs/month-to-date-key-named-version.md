# The month-to-date example could not count by `version`

Bug 632, found by an independent model tester of values and functions.

**How it showed.** It gave a row for each day, labelled with a digest.

**Cause.** Its states are in folders `version=…`, which overrode the key's column.

**Fix.** The states keep the key under a fixed name.

**Test.** `month_to_date_counts_by_a_column_named_version` in `tools/reproductions`.

**Cost.** The changed script computes its states again.
