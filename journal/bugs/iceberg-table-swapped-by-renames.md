# An INSERT committed to the table that had taken its name

Bug 693, found by an independent tester of changes to tables.

**How it showed.** After two renames during an INSERT, the new table listed files that did not exist.

**Cause.** The UUID was compared only if the statement read the table.

**Fix.** Every change compares it, in both formats, and starts again if it differs.

**Test.** `an_insert_does_not_damage_the_table_that_has_taken_its_name` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
