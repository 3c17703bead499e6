# The retry of a MERGE was refused after its source gained a pruned partition

Bug 719, found by an independent model tester of changes to tables.

**How it showed.** It exited with 2 when the next day's files had arrived, although the first try had changed the table.

**Cause.** A fingerprint pruned only a table that was scanned once. A MERGE with two kinds of clause scans its source twice, as does a self-join.

**Fix.** Each scan is pruned by its own filter, and the distinct digests are added. One scan gives the digest that 0.3.0 recorded.

**Test.** `a_merge_can_be_retried_after_a_pruned_partition_was_added` in `tools/reproductions/outcomes.py`.

**Cost.** The list of files is copied once for each scan. A statement with a subquery that planning needs is still not pruned.
