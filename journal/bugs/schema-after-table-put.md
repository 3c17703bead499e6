# A schema could not be created after its table was restored

Bug 1081, found by an independent model tester.

**How it showed.** After `table put sales.orders` in a new cluster, `CREATE SCHEMA sales` was refused.

**Cause.** Without the schema, the dot was part of a name in `public`, which a new schema must not take in (bug 604).

**Fix.** `table put` first creates the schema, if SQL would read its argument as a schema and a name. `scans.2026` and a quoted name stay in `public`, as does one whose prefix a name there has already.

**Test.** `a_schema_can_be_created_after_its_table_was_restored` in `tools/reproductions/table_names.py`.

**Cost.** Such a table is changed as `sales.orders`, and no longer as `"sales.orders"`. A failed upload leaves the empty schema.

**What was rejected.** Refusing the name would stop every restore script of 0.3.0 that has one.
