# A refused listing hid a table

Bug 2250, found by an independent model tester of the connectors. This is the engine's part.

**How it showed.** S3 answered one listing of a table's log with 400 ExpiredToken. SHOW TABLES left the table out and exited with 0, and dbt replaced the model with one run's rows.

**Cause.** `first_names` returned an empty list for every error but an outage. The same call decides whether a path is a lake table, so the folder was then handed to the reader of plain files.

**Fix.** Only "not found" means absent in the lake's storage calls. That also covers the subfolders of a catalog, a table that cannot be opened while it is listed, and a REST catalog that
refuses to list a namespace's children. One exception is proved and not assumed: a path that is itself an object is no folder, so it is still read without the right to list.

**Test.** Four cases in `tools/reproductions/lake_faults.py`.

**Cost.** A user who may list a REST catalog's namespaces, but not the children of one of them, can no longer run SHOW SCHEMAS or USE there.
