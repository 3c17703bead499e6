# A table whose lists were all empty could not be changed

Bug 794, found by three independent model testers.

**How it showed.** Every UPDATE was refused. After an INSERT that left the column out, `SELECT *` and `table get` failed.

**Cause.** Only a top-level null type became INT in a stored schema, but inserts wrote INT at every depth.

**Fix.** Every leaf does, when a table is stored and when it is opened. That makes such tables of 0.3.0 readable.

**Test.** `a_table_with_only_empty_lists_can_be_changed` and the next case in `tools/reproductions/files.py`.

**Cost.** None.
