# A model that changed between a view and a lake table left stale rows behind

A model's review of the manual found it admitted there.

**How it showed.** Readers of the old relation kept getting its old rows or its old query.

**Cause.** The view is in the cluster and the table in the catalog, so neither replaces the other.

**Fix.** Each is refused while the other exists, unless one reads the other or the project declares it.

**What was rejected.** Dropping the old relation could destroy one that dbt never made, since nothing marks those that it did. The first fix [dropped views all the same](2754-dbt-dropped-a-users-view.md).

**Test.** `a_model_leaves_no_stale_relation_between_a_view_and_a_lake_table` in `tools/reproductions/dbt_writes.py`.

**Cost.** One more query for each table in a lake, and one listing for each schema with views.
