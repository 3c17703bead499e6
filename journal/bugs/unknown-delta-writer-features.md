# A Delta writer feature was accepted and not honoured

Bug 752, found by an independent model tester of lake tables.

**How it showed.** With `materializePartitionColumns`, new files lacked the partition columns.

**Cause.** Whatever the kernel accepted was accepted.

**Fix.** Only a list of features is accepted, and any other is refused by name.

**Test.** `delta_files_have_partition_columns_if_the_table_requires_it` in `tools/reproductions/lakes.py`.

**Cost.** Such tables cannot be written.
