# The rest of a half-done rewrite could erase a folder that had been moved in

Bug 371, which the fix of [bug 369](retry-after-a-link-to-a-swapped-file.md) left.

**How it showed.** A query that replaced partitions of its own folder was killed between its swaps. The retry, or `job wait`, erased newer rows and exited with 0 if

- the folder had two levels, and another program had moved a folder of the outer level into place, or
- a file had been added to a partition that was left, a swapped file had been replaced by its copy, and another export had written the pending receipt anew.

**Cause.** The retry guessed the state that the killed client had checked. It took the time from files that others can renew, and the outer folders' inodes from its own start.

**Fix.** The pending receipt records that state, and the retry compares the partitions with it.

**Tests.** The cases of bug 371 in `tools/reproductions/output.py`.

**Cost.** A pending receipt has a new folder `checked`, with an entry for each folder that holds partitions. The swaps of a copy of the output cannot be finished.
