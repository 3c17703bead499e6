# A tiny save with an export was taken for a late delivery

Bug 931, found by an independent model tester of recorded histories.

**How it showed.** `--save` with `--replace-partitions` saved the table, and refused to export it. The fix of 689 caused it.

**Cause.** Rows without an order counted as late.

**Fix.** Only a logged job's result can be late, and each of those has an order.

**Test.** `a_tiny_save_replaces_its_partition` in `tools/reproductions/late_results.py`.

**Cost.** None.
