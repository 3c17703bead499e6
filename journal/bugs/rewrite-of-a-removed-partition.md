# A rewrite brought back a partition that had been removed

Bug 490.

**How it showed.** A query read a plain folder and replaced its partitions. Another program deleted or renamed one of them, during the query or between a kill and the retry.
The export wrote it again and exited with 0, so deleted rows came back, and those of a renamed partition were there twice.

**Cause.** Only partitions that still existed were compared with the checked state.

**Fix.** That state, and its copy in the pending receipt, now list the partitions too. One that has gone counts as changed, however its value was spelled.

**Test.** The case of bug 490 in `tools/reproductions/output.py`.

**Cost.** One more `stat` of each partition, two if the query reads the folder, and one more entry in the receipt for each swap. Such a retry leaves the folder
[half rewritten](retry-of-a-half-done-rewrite.md).
