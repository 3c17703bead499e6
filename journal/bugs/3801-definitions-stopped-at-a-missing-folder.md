# A recovery's definitions stopped at a missing folder

Bug 3801, found by a model that followed up the testers' leads.

**How it showed.** One remembered table whose folder had gone kept later views and macros from being made.

**Cause.** A script stops at its first failure, and this one was in the order of names.

**Fix.** All that needs no folder comes first. Among the others it still stops, since a path is checked when it is remembered, and `recover` may run on a machine that has other mounts.

**Test.** `a_recovery_names_its_tables_and_orders_its_definitions_for_loading` in `tools/reproductions/rescues.py`.

**Cost.** None.
