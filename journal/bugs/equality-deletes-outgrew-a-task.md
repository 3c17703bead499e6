# A million equality deletes failed the job

Bug 756, found by an independent model tester of the known issues.

**How it showed.** The scan reported that the set was too large for a worker of 64 MiB.

**Cause.** All of a file's keys had to be in memory at once.

**Fix.** Keys get a quarter of the scan's memory. Each time that is full, one pass over the data file's key columns turns them into deleted positions. [A sort](equality-deletes-in-passes.md) has since replaced those passes.

**Test.** `equality_deletes_that_outgrow_a_task_are_applied` in `tools/reproductions/lakes.py`.

**Cost.** One more read of the file's keys for each full set, by each task that reads a part of the file.

**What failed.** The reader of the deletes took its usual slab of read buffers, and left no room for that of the data file. Dividing its read-ahead did not help, since the slab replaces that.
