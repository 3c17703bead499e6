# A model that changed between a view and a lake table left stale rows behind

A model's review of the manual found it admitted there.

**How it showed.** Readers of the old relation kept getting its old rows or its old query.

**Cause.** The view is in the cluster and the table in the catalog, so neither replaces the other.

**Fix.** A table drops its model's view. A view is refused while its model's table exists. Neither applies if one reads the other, or if the project declares the other.

**What was rejected.** Dropping the table could destroy one that dbt never made, since nothing marks those that it did.

**Test.** `a_model_leaves_no_stale_relation_between_a_view_and_a_lake_table` in `tools/reproductions/dbt_writes.py`.

**Cost.** One more query for each table in a lake, and one listing for each schema with views.
