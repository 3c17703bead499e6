# A save of many files left a worker over its cap

Bug 2343, found by an independent model tester of the stated limits.

**How it showed.** After one save of 68,000 files, a rollup took a worker of 64 MiB to between 66 and 69. After a restart the same rollup took 44.

**Cause.** The allocator's own figures showed it. A follower had 12.8 MB in use, as after a restart, but its heap was 29.7 MB, and trimming freed nothing. The store and the reconciler each keep a map of the worker's replicas, and both were B-trees.
Their nodes were allocated one by one among the records of the job's tasks. When the job ended, nearly every page still had a node on it.

**Fix.** Both maps are hash tables, so each is one allocation. They shrink when two thirds are unused.

**Not chosen.** Sizing tasks by the measured memory would have hidden the waste, and those tasks were already near half of their usual size. Rebuilding the trees after a large job needs to know when the last of its records has gone.

**Test.** `a_rollup_after_a_save_of_many_files_stays_within_the_cap` in `tools/reproductions/slow_catalogs.py`. Its peak is now 57.9 MiB.

**Cost.** The scrub sorts the inventory once for each pass. A table that has just doubled takes about 170 bytes a file, where 160 are charged.
