# A checkpoint turned the bound 9999 into 1816

Bug 743, found by an independent model tester of lake tables.

**How it showed.** Spark's filter then missed the row.

**Cause.** The kernel reads the INT96 statistics of Spark's checkpoints as nanoseconds.

**Fix.** A Parquet handler of our own reads them as microseconds.

**Test.** `a_checkpoint_keeps_the_bounds_of_remote_timestamps` in `tools/reproductions/lakes.py`.

**What failed.** The first fix only wrote no checkpoint for such a table. It then opened ever more slowly. A wrong guess was that Tidewater's own filters used the wrapped bounds too: 0.3.0 finds the row.

**Cost.** If parsed timestamps are wanted, each file of the old checkpoint is held in memory whole.
