# RENAME reached a table that `--table` hides

Bug 614, found by an independent model tester of changes to tables.

**How it showed.** `ALTER TABLE t RENAME` renamed the cluster's `t`.

**Cause.** The flag's name was sent to the catalog.

**Fix.** A `--table` cannot be renamed or dropped. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** None.
