# A table of 0.2 was dropped as temporary

Bug 607, found by an independent model tester of the known issues.

**How it showed.** `tidewater_temporary_x.totals` was gone ten minutes after the upgrade.

**Cause.** The leader went by the name alone.

**Fix.** Only a schema that the catalog has, or that a client has renewed, can expire. See [resolving tables](../resolving-tables.md).

**Test.** `an_older_catalog_keeps_every_table_whatever_its_name` in `crates/control/control/tests/scenarios/names.rs`, on virtual time.

**Cost.** A 0.3.0 client that dies before the upgrade is finalized may leave its temporary tables, for `table drop` to remove.
