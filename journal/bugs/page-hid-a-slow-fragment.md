# The page hid a hot window's slow task

Bug 887, found by an independent model tester of release 0.3.0.

**How it showed.** It said "No key stands out" and "slowest task 5.3 s", while one task ran alone for 30 s.

**Cause.** Fragments of split tasks were left out of the slowest tasks, and only an aggregation's keys are counted.

**Fix.** Fragments are listed. The page says that it lists ended tasks, and that the keys of joins and windows are not counted.

**Test.** `fragments_are_among_the_slowest_tasks` in `crates/control/scheduler/tests/faults/splitting.rs`. For a median over each depot of 12 million scans, the slowest task was given as 0.9 s of a stage of 22 s, and now as 30 s of 31.

**Cost.** None.

**Also considered.** Naming a window's hot keys would be a new feature, since the planner keeps only their hashes.
