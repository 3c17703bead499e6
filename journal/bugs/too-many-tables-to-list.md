# A cluster could have more tables than it could list

Found while checking the fixes for 0.2.1.

**How it showed.** By calculation. The list of tables is one reply of at most 4 MiB, which 90,000 tables exceed, or 15,000 with the longest names.
`table list` would then fail, and so would every statement that changes a table, because it looks its table up in that list.

**Cause.** Only the catalog's memory limited the number of tables, and large workers have room for more.

**Fix.** The leader refuses a save under a new name if the list might no longer fit.

**Test.** `every_table_that_is_accepted_can_be_listed` in `crates/control/control/src/catalog/tables.rs`.

**Cost.** A cluster has at most about 70,000 tables with names of 20 bytes. One that already has too many can still remove them with `table drop`.
