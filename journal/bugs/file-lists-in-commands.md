# Lists of broadcast files took the leader over its cap

Bug 837, found by an independent model tester of shuffles and memory.

**How it showed.** One join with a small `--split-size` on 40 workers of 64 MiB took the leader to 110 MiB.

**Cause.** Each task lists all the files of its broadcasts, and the limit on unacknowledged commands counted only lists of runs.

**Fix.** It counts the files too.

**Test.** `a_broadcast_of_many_files_keeps_the_leader_within_its_cap` in `tools/reproductions/limits.py`.

**Cost.** Such tasks are handed out a few at a time. Each still carries the whole list.
