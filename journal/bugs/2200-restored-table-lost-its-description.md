# A restored table lost its partition columns, comments and properties

Bug 2200, found by an independent model tester of the operator's tools.

**How it showed.** After `recover` or `table get`, and `table put`, the same INSERT stored `''` where the original stored NULL.

**Cause.** All three are in the metadata of the table's schema, which no file had.

**Fix.** A backup has one file without rows whose schema has the description, and `table put` stores that. It refuses backups of differently described tables together.

| Option | Outcome |
|---|---|
| Statements in `definitions.sql` | Not built. It does nothing for `table get`, and each statement would rewrite the table |
| The description in every data file | Not built. `table get` could no longer copy files, and a file that is stored as it is would keep an old description |
| **One file without rows** | Chosen. `table put` stores no such file, so no table has a stale copy. It is found by its name, so a sample of the files cannot miss it |

**Test.** `a_restored_table_keeps_its_partition_columns_and_comments` in `tools/reproductions/storing.py`.

**Cost.** One more small file in the backup of a described table. Earlier backups have no description.
