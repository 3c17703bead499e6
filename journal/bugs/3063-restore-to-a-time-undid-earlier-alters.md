# RESTORE to a time undid the ALTERs of an Iceberg table from before it

Bug 3063, found by an independent model tester of lake tables.

**How it showed.** Spark had changed the partitioning and the columns, with no write between that and the time. RESTORE brought back a dropped column and the months, and Spark's overwrites of single days then deleted those.

**Cause.** The time was turned into a snapshot, but Spark's ALTER TABLE makes none.

**Fix.** The columns, the partitioning and the order come from the metadata file that was current at that time. If that is gone and the table has had several, RESTORE is refused and names the snapshot.

**Test.** `restore_to_a_time_keeps_what_was_altered_before_it` in `tools/reproductions/lake_restores.py`.

**Cost.** That refusal. `SELECT … TIMESTAMP AS OF` still shows the columns of the snapshot, as Spark does.

**A bug of the first fix (3103),** which a tester of it found. The catalog stamps a file some milliseconds after its snapshot, so every time that DESCRIBE HISTORY shows was refused. RESTORE now takes the nearest file in which that snapshot is current.
The test is `restore_takes_each_time_of_an_iceberg_tables_history`.
