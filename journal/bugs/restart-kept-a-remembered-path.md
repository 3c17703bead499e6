# A restarted change kept the path that its name no longer meant

Bug 606, found by an independent model tester of changes to tables.

**How it showed.** A DELETE removed rows that were written to the old table after its name had been pointed elsewhere.

**Cause.** The remembered path was added to the statement's environment, which a restart kept.

**Fix.** A restart resolves the names that the user gave. See [resolving tables](../resolving-tables.md).

**Test.** The case of this bug in `tools/reproductions/table_names.py`.

**Cost.** None.
