# `LOCATION` mangled `@list.json`

Bug 615, found by an independent model tester of changes to tables.

**How it showed.** No statement could read the table.

**Cause.** The current folder was put before the `@`.

**Fix.** The path after the `@` is made absolute. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** None.
