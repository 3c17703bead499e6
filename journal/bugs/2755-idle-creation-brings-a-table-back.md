# A retried CREATE TABLE IF NOT EXISTS brought a dropped table back

Bug 2755, found by an independent model tester of the fixes.

**How it showed.** Without a cluster, the request found its table and exited with 0. After a DROP, its retry created the table.

**Cause.** It had made no commit, so only a cluster recorded it.

**Fix.** It leaves a receipt in the table's folder, which outlasts a DROP in both formats, and a creation looks there before it commits. A commit of the id would have needed a table that Tidewater can write to.

**Test.** `a_retried_creation_that_had_found_its_table_does_not_bring_it_back` in `tools/reproductions/lake_definitions.py`.

**Cost.** One empty file for each such request, and one listing for each creation that has an id. The retry runs its query before it finds the receipt.
