# dbt replaced the tables of a catalog that only the environment attached

Bug 2253, found by an independent model tester of the connectors.

**How it showed.** With `TIDEWATER_CATALOG` and no `catalogs` in the profile, each run replaced the incremental models and snapshots.

**Cause.** The adapter knew only the profile's catalogs, so it listed the cluster's tables while its statements reached the lake.

**Fix.** Every database but the cluster's own is a catalog, and the cluster refuses one that is not attached. `spark_catalog` and the schema `default` of the Spark dialect had the same mistake.

**Test.** `dbt_keeps_earlier_rows_however_its_names_are_spelled` in `tools/reproductions/dbt_writes.py`.

**Cost.** Such a project's views now stay in the cluster, as the manual says. They were refused before.
