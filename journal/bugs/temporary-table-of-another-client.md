# A client could change another's temporary table

Bug 611, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** `table list` printed its stored name, and SQL accepted that.

**Cause.** Only one of the listings hid such names.

**Fix.** The resolver finds nothing in a temporary schema of another client, and `table list` leaves it out. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** Operators no longer see temporary tables in `table list`.
