# A new column made a table with a change feed unreadable

Bug 3804, a lead of an independent model tester of lake tables.

**How it showed.** `ALTER TABLE … ADD COLUMN _change_type` exited with 0, and the table was then refused as invalid.

**Cause.** The feed reserves three names, and our alterations do not go through the library's check of a new schema.

**Fix.** An added or renamed column cannot have one of them in such a table, by `ALTER` or by `--add-columns`.

**Test.** `a_table_with_a_change_feed_gains_no_column_that_the_feed_reserves` in `tools/reproductions/lake_definitions.py`.

**Cost.** None.
