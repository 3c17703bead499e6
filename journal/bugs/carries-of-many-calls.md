# Many window calls on a hot partition ran out of memory

Bug 834, found by two independent model testers, of plans and of shuffles.

**How it showed.** Filling 120 columns forwards killed the executors if the partition was hot, and worked if it was not.

**Cause.** A producer keeps a sorter of whole rows for each pick, and each has a minimum size, so its memory grew with calls times columns.

**Fix.** The planner counts that memory, and cuts a partition only if it fits a sixteenth of a task. Picks that differ only in their count, as those of many `lag` calls do, are now one.

**Test.** `a_hot_partition_does_not_make_a_wide_window_run_out_of_memory` and `many_window_calls_work_on_a_hot_partition` in `tools/reproductions/limits.py`.

**Cost.** Such a partition is one task, which spills.
