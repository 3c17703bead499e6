# In the Spark dialect, a model could not change between a table and a view

Found by dbt's own adapter tests, when they first ran in that dialect.

**How it showed.** The change failed at `ALTER VIEW`, and `dbt.listagg` with a limit at `array_to_string`.

**Cause.** The adapter's SQL was in the default dialect.

**Fix.** Renames run in the default dialect, and the macros use only what Spark has too.

**Test.** `tools/reproductions/dbt_suite.py`, and `a_dbt_model_changes_between_a_table_and_a_view` in `tools/reproductions/connectors.py`.

**Cost.** None.
