# `CREATE TABLE IF NOT EXISTS` failed if another client created the table at the same moment

Bug 127 of the audit of `bdc434ae`.

**How it showed.** Two loaders began with that statement at once. The later one exited with 2, and its insert never ran. `DROP TABLE IF
EXISTS` had the same race.

**Cause.** The client looked for the table only before it began, and took the catalog's later refusal as an error.

**Fix.** The command line and the gateway take that refusal, of an upload or of a job, as the outcome that the statement asked for. So does
a drop that finds no table.

**Test.** `two_clients_can_create_one_table_if_it_does_not_exist` in `tools/reproductions/saved.py`.

**Cost.** None.
