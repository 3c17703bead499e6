# `information_schema` hid a table of 0.2

Bug 610, found by an independent model tester of the known issues.

**How it showed.** `SELECT * FROM "information_schema.tables"` listed tables.

**Cause.** A quoted dot and the dot after a schema gave one key.

**Fix.** They have different keys, and only the second can mean the built-in view. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** No new table may take such a name.
