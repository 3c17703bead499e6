# An unchanged Iceberg model counted as changed

Bug 2259, found by an independent model tester of the connectors.

**How it showed.** With `on_schema_change='fail'`, an array of SMALLINT failed every run after the first.

**Cause.** The adapter compared the texts of DESCRIBE, and knew a lake's types only at the top level.

**Fix.** It compares Arrow types, at any depth.

**Test.** `dbt_finds_no_change_in_an_unchanged_model` in `tools/reproductions/dbt_columns.py`.

**Cost.** None.
