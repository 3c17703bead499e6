# Two racing CREATE TABLEs made `Totals` and `totals`

Bug 612, found by an independent model tester of changes to tables.

**How it showed.** Both exited with 0.

**Cause.** Only the client compared names in any case, before the job.

**Fix.** From format version 13, the catalog does so at the commit. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** Of two racing saves of a new table in different cases, the second fails.
