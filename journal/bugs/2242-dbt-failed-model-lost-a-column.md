# A model that failed had already dropped a column

Bug 2242, found by an independent model tester of the connectors.

**How it showed.** With `sync_all_columns`, a model renamed a column and then failed at a repeated key. The old column and its values were gone.

**Cause.** The change of columns was a commit of its own, before the model's statement.

**Fix.** One statement replaces the table by a query of its old rows and the new ones, for every strategy and for snapshots. [The design](../dbt-increments.md) has the options.

**Test.** `dbt_changes_a_cluster_tables_columns_only_with_its_rows` and `dbt_changes_a_lake_tables_columns_only_with_its_rows` in `tools/reproductions/dbt_columns.py`.

**Cost.** A lake table that only gains a column is now rewritten too. In such a run, a merge evaluates its model up to five times, and an overwrite twice.
