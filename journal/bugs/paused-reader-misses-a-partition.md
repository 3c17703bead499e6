# A reader that paused missed a partition that was being replaced

Bug 49 of the audit of `bdc434ae`.

**How it showed.** A query opened a partition's folder and stalled for over 250 ms. The old folder was deleted meanwhile, and the totals lacked that
partition, with exit code 0.

**Cause.** The listing of a deleted folder is empty, and is not an error.

**Fix.** After listing a folder, for a walk or for a glob, the reader checks that the path still names the folder that it opened, and otherwise lists
it again. Other engines' readers are still protected only by the delay before the old folder is deleted.

**Test.** `a_reader_that_pauses_does_not_miss_a_replaced_partition` in `tools/reproductions/output.py`.

**Cost.** Four more system calls for each folder that is listed.
