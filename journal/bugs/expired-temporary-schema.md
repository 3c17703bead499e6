# The name of an expired temporary table meant a lasting one

Bug 605, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** After ten minutes of sleep, a shell's `DROP TABLE` dropped another client's table.

**Cause.** A temporary schema existed only in the names of its tables, so an expired one looked like an empty one.

**Fix.** A session creates its schema in the catalog, once. Resolving a name, or committing one there, fails if it is gone. See [resolving tables](../resolving-tables.md).

**Test.** `the_name_of_an_expired_temporary_table_never_means_a_lasting_one` in `crates/control/control/tests/scenarios/names.rs`, on virtual time.

**Cost.** One log entry for each session with temporary tables. An expired shell must be started again.
