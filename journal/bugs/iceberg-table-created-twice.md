# An Iceberg table was created twice, with the same files

Bug 1342, found by an independent model tester of the clients.

**How it showed.** The reply to a CREATE TABLE AS was lost, and the table was renamed. Two tables then had one UUID and one data file, so a purge of either emptied the other.

**Cause.** The name was free, so the client sent the creation again.

**Fix.** A creation is sent to a catalog only once, as in [bug 1341](created-and-renamed-table-lost-its-files.md).

**Test.** `an_iceberg_table_is_created_once` in `tools/reproductions/lake_commits.py`.

**Cost.** One failed request now ends a creation with exit code 4. Repeating the command writes new files under a new UUID.
