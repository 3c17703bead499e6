# An insert was lost while its table moved to another LOCATION

Bug 2050, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** `CREATE OR REPLACE TABLE t … LOCATION 'new' AS SELECT … FROM t` and an INSERT both exited with 0, and the row was only in the old folder.

**Cause.** The replacement compared its inputs with the table at the new location. No commit checked that its name still led to its table.

**Fix.** A statement that reads a name cannot move it. A fence in the old log would not do, since an insert can commit between that fence and the change of the name. Every commit resolves its name again, and starts
again if it has moved. A move in the instant after that check has not read the table, so the insert simply counts as the earlier one.

**Test.** `a_change_follows_its_name_to_another_location` in `tools/reproductions/lake_definitions.py`.

**Cost.** One call to the leader for each commit to a remembered table.
