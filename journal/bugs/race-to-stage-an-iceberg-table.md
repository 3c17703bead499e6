# Iceberg's CREATE TABLE IF NOT EXISTS failed in a race

Bug 732, found by an independent model tester of changes to tables.

**How it showed.** One of two clients exited with an error from the catalog.

**Cause.** Only a conflict of the commit counted as a lost race, and not one of the request that stages the table.

**Fix.** That conflict has the cause `Exists`, and the statement is bound once more.

**Test.** `two_clients_can_create_one_iceberg_table_if_it_does_not_exist` in `tools/reproductions/lake_commits.py`.

**Cost.** None.
