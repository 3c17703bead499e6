# A dropped partition column made INSERT fail if the first column was a struct

Bug 758, found by an independent model tester of lake tables.

**How it showed.** The manifest could not be written.

**Cause.** The first column stood in for the dropped source of a `void` field, and gave the partition its type.

**Fix.** The stand-in is the first field of a primitive type.

**Test.** `an_upgraded_iceberg_table_without_its_old_partition_column_can_be_changed` in `tools/reproductions/lakes.py`.

**Cost.** A table that has only arrays and maps is still refused.
