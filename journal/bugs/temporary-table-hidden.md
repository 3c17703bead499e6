# Another client's name hid a temporary table

Bug 602, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** `DELETE FROM stage` emptied a Delta table that another client had since called `stage`.

**Cause.** One routine searched only definitions, and ran before the one that knew temporary tables.

**Fix.** One lookup covers tables and definitions, with the temporary schema first. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** None.
