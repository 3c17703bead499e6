# RENAME TO ignored the current catalog

Bug 2101. It was found by an independent model tester of lake tables.

**How it showed.** After `USE lake`, `ALTER TABLE a.t RENAME TO b.t` was refused, though `b.t` was the lake's in every other clause.

**Cause.** The rewrite that applied USE completed only the old name.

**Fix.** The new name is resolved like any other. See [one resolution](../one-resolution.md).

**Test.** `a_new_name_in_the_current_catalog_needs_no_catalog` in `tools/reproductions/sessions.py`.

**Cost.** None.
