# One unreadable table failed `information_schema.columns`

Bug 617, found by an independent model tester.

**How it showed.** A gateway could list no columns once a table outside its `--allow-path` was remembered.

**Cause.** Only an invalid table was skipped, and a refused path is a failure of the data.

**Fix.** Both kinds are skipped.

**Test.** `one_unreadable_table_does_not_hide_the_columns_of_the_others` in `tools/reproductions`.

**Cost.** None.
