# Five medians failed for lack of disk

Bug 845, found by an independent model tester of the known issues.

**How it showed.** Five medians of 4.5 million values failed on four disks of 16 MiB, where a distinct count of twice as many ran in passes.

**Cause.** No pass divides a range, and the spill of one range's sort was larger than a disk. The planner did not know the disks' sizes.

**Fix.** It is told the median worker's free disk, and plans enough ranges that one takes about a quarter of that.

**Test.** `a_median_runs_in_passes_on_small_disks` in `tools/reproductions/limits.py`.

**Cost.** More tasks on nearly full disks. A range that is far larger than its estimate can still fail its job, with a message that names the full disk.

**What failed.** Halving the passes alone did not help, since they were already down to one range.
