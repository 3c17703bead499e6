# A request id overlooked a new partition that `partitions(t)` reads

Bug 992, found by an independent model tester of recorded histories.

**How it showed.** With a filtered scan of the same table, the request exited with 0 and the old answer.

**Cause.** Only scans counted as reading files.

**Fix.** A table whose partitions are listed counts as read whole.

**Test.** `a_request_id_notices_a_partition_that_only_partitions_reads` in `tools/reproductions/request_ids.py`.

**Cost.** None.
