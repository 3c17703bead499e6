# Rewriting a Delta table from itself erased a new table in its place

Bug 292, found while checking the fixes for 0.2.1.

**How it showed.** While a query rewrote a Delta table from itself, the table was deleted and created again. The rewrite replaced the new table's rows
with those of the old one, and exited with 0.

**Cause.** The check of [bug 284](delta-rewrite-erased-appends.md) lists the files of its first snapshot only at the commit. The log's files of those
names were by then the new table's, so it compared that table with itself.

**Fix.** The commit also fails if the table's id has changed.

**Test.** `rewriting_a_delta_table_keeps_another_that_has_taken_its_place` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
