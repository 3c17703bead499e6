# `'scans'` hid the table `scans`

Bug 603, found by an independent model tester of changes to tables.

**How it showed.** `SELECT * FROM scans UNION ALL SELECT * FROM 'scans'` read the folder twice, and then replaced the table.

**Cause.** A path and a name had one key.

**Fix.** `TableRef` gives each its own key, and a path is never looked up. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** A name in single quotes is refused as the target of a statement.
