# A checkpoint turned the bound 9999 into 1816

Bug 743, found by an independent model tester of lake tables.

**How it showed.** Spark's filter then missed the row.

**Cause.** The kernel reads the INT96 statistics of Spark's checkpoints as nanoseconds.

**Fix.** No further checkpoint is written for a table that has a TIMESTAMP and asks for parsed statistics.

**Test.** `a_checkpoint_keeps_the_bounds_of_remote_timestamps` in `tools/reproductions/lakes.py`.

**Cost.** Such a table gets its checkpoints only from other engines, and opens more slowly without them. A Parquet handler of our own for the kernel would remove that limit.
