# A backup lost the declared types of files that 0.3.0 wrote

Bug 1217, found by an independent model tester of the operator's tools.

**How it showed.** After `recover` and `table put`, a TIMESTAMP of 0.3.0 had no zone. After one INSERT by a client of 0.3.0, a CHAR came back as a string, and a sum rounded its neighbours, also from `table get`.

**Cause.** Since bug 910, files declare their types, and must agree. Those of 0.3.0 declare none, and both commands copied them.

**Fix.** `table get` rewrites a table if a file lacks a declaration. `recover` only links files, so it adds `part-empty.parquet` with the catalog's schema. That file declares the types for its whole folder.

**Test.** `a_backup_keeps_the_types_that_older_files_do_not_declare` in `tools/reproductions/restoring.py`.

**Cost.** A recovered table with a declared type has one more file, without rows.
