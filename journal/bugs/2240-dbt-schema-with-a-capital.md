# dbt replaced every table of a schema with a capital

Bug 2240, found by an independent model tester of the connectors.

**How it showed.** With `schema: Analytics` in a folder of Delta tables, each run replaced the incremental models and snapshots, and exited with 0.

**Cause.** The adapter looked for the schema's exact spelling in a listing that is in lower case. It found no table, and a first run was `CREATE OR REPLACE`.

**Fix.** A first run is a plain `CREATE TABLE`, so no mistake in a listing can replace a table. The listing compares in any case, and leaves the rest to the catalog.

**Test.** `dbt_keeps_earlier_rows_however_its_names_are_spelled` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
