# Sorting 1,000 columns ran out of memory

Bug 848, found by an independent model tester of shuffles and memory.

**How it showed.** ORDER BY over 12,000 rows of 1,000 small columns was accepted, and killed its map task twice.

**Cause.** When a scan was short of memory it spilled its dictionaries, even those of 16 bytes. Each took two files with 8 KiB of buffers, in no budget: 16 MiB in all. The planner also checked a scan only before it knew the query's whole overhead.

**Fix.** A buffer that is smaller than a file's buffers stays in memory, and either is reserved. Scans are checked again after cutting.

**Test.** `a_sort_that_is_too_wide_is_refused_before_it_runs` in `tools/reproductions/limits.py`.

**Cost.** A scan that spills hundreds of large dictionaries has up to 18 KiB less for each.

**What failed.** The second check alone changed nothing, and nor did a guess of 6 KiB more overhead for each column. A backtrace of the failed allocation showed the cause.
