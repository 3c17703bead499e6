# A Delta table with a widened partition column could not be changed

Bug 757, found by an independent model tester of lake tables.

**How it showed.** DELETE, UPDATE, MERGE and OPTIMIZE failed at their commit.

**Cause.** The kernel's row transforms parsed old partition values as the new type.

**Fix.** Files are listed without row transforms. `--replace-partitions` still uses that parser, and may be refused.

**Test.** `a_delta_table_with_a_widened_partition_column_can_be_changed` in `tools/reproductions/lakes.py`.

**Cost.** None.
