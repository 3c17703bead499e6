# TRUNCATE of an Iceberg table kept a concurrent append

Bug 2054, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** A reader saw the old rows with the inserted one. TRUNCATE then committed, and kept that row.

**Cause.** Only DELETE, UPDATE and MERGE were serializable by default.

**Fix.** An overwrite, and an insert that reads its table, take the strictest of those three levels. OPTIMIZE changes no row, and still passes over appends.

**Test.** `an_overwrite_of_an_iceberg_table_starts_again_after_an_append` in `tools/reproductions/lake_definitions.py`.

**Cost.** These statements restart after an append to the files that they read.
