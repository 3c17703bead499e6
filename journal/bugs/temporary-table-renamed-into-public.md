# A temporary table that was renamed into `public` stayed temporary

Bug 912, found by an independent model tester of recorded histories.

**How it showed.** `ALTER TABLE work RENAME TO public.totals` exited with 0, and the table went with its script.

**Cause.** The parser dropped `public.`.

**Fix.** The new name keeps a schema that was written, and the rename is refused, as for any other schema. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** The refusal comes at that statement, so earlier ones of the script have run.
