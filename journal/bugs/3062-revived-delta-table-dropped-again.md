# A clean-up of its log dropped a revived Delta table again

Bug 3062, found by an independent model tester of lake tables.

**How it showed.** Another engine added rows after a DROP. Later the table was empty and its log was cleaned, and it counted as dropped. `CREATE TABLE IF NOT EXISTS` then removed its settings.

**Cause.** The mark stayed for ever, and only the old commits showed that it was stale.

**Fix.** Any commit of Tidewater to such a table removes the mark. A transaction id would have disturbed no other writer, but those can expire.

If only other engines have touched the table since the DROP, and have emptied it and cleaned its log, it still counts as dropped. Its log is then that of a dropped table
which Spark has only vacuumed, so neither answer is always right. But the doubt itself shows, since commits after the mark are missing. A `CREATE TABLE` without `OR REPLACE` is then refused, and so no
settings are lost. The test of that is `a_dropped_delta_table_that_others_may_have_used_is_not_created_over`.

**Test.** `a_delta_table_that_is_in_use_again_outlasts_its_old_commits` in `tools/reproductions/lake_restores.py`.

**Cost.** That one commit changes the metadata, so a change that runs beside it must start again.
