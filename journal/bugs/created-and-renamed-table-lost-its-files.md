# A new Iceberg table lost its files if it was renamed at once

Bug 1341, found by an independent model tester of the clients. It is what bugs 1122 and 1123 left.

**How it showed.** A CREATE TABLE AS was applied, and another client renamed the table. The reply was a 401, or it was lost and a third table took the name.
The client then deleted the data files.

**Cause.** A missing table, or one with another UUID, counted as proof that a creation had failed.

**Fix.** Once a creation has been sent to a catalog, its outcome is unknown unless the name has its UUID. The exception is a 409 with another table under that name,
which is an ordinary lost race. Its files stay too, because of [bug 1343](repeated-creation-taken-for-a-race.md).

**Test.** `a_created_iceberg_table_keeps_its_files_if_it_is_renamed` in `tools/reproductions/lake_commits.py`.

**Cost.** A creation whose commit is refused exits with 4 and not 1. It leaves its files, as does one that loses a race at the last moment.
