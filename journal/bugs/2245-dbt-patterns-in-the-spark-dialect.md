# In the Spark dialect, stored times were cut to dates

Bug 2245, found by an independent model tester of the connectors.

**How it showed.** `sync_all_columns` changed text to DATE, and `2027-01-01 10:30:00` lost its time.

**Cause.** The check's patterns have backslashes, which that dialect takes for escapes. Only one of their two users doubled them. Fields in double quotes were strings there too.

**Fix.** One class spells every name, string and type for the dialect.

**Test.** `dbt_makes_only_the_casts_that_keep_a_value` in `tools/reproductions/dbt_columns.py`.

**Cost.** None.
