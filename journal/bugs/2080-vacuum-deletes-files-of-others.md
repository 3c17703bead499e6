# VACUUM deleted files that were not the table's

Bugs 2080 and 2088, found by an independent model tester of lake tables.

**How it showed.** An Iceberg table was created in a folder of Parquet files, and its first VACUUM deleted them. A loader moved an old file into a table's folder, and VACUUM deleted it a second later, before the loader's commit.

**Cause.** Any old file that no version named counted as an orphan. Its age was its modification time, which a move keeps.

**Fix.** [A file must be shown to be the table's](../vacuum-by-proof.md). An expired version names only a file of its size, so one that is moved to an expired name stays too.

**Test.** In `tools/reproductions/vacuum.py`, the cases of these bugs. The erasure in `lake_statements.py` now expects a foreign orphan to stay.

**Cost.** Other engines' orphans stay, and so do those of 0.4.0 and of a failed creation. A file that is moved to an expired name, with the same size and an old time, is still taken for the expired one.
