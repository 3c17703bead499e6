# A lake table rounded a seed that had column_types

Bug 1030, found by an independent model tester of the clients.

**How it showed.** 1.25, declared as `DECIMAL(5, 2)`, became 1.3 in a `DECIMAL(5, 1)` column.

**Cause.** dbt reads declared columns as text, and the check passed all text.

**Fix.** The check parses each value's text by the stored type.

**Test.** `a_seed_with_column_types_is_not_rounded_by_a_lake_table` in `tools/reproductions/connectors.py`.

**Cost.** Such seeds now fail.
