# `insert_overwrite` by `day(seen)` could run only once

Bug 2249, found by an independent model tester of the connectors.

**How it showed.** The first run made an Iceberg table, and every later one failed.

**Cause.** `partition_by` was copied into the PARTITION clause, which takes only columns.

**Fix.** The first run refuses it too, and says to give the model such a column.

**What was rejected.** The adapter could compute the transforms in a MERGE, but a day in another zone than Iceberg's UTC would then replace the wrong rows.

**Test.** `dbt_overwrites_only_the_models_partitions` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
