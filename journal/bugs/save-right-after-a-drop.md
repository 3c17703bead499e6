# A save failed for the room of a table that had just been dropped

Bug 1278, found by an independent model tester of the latest fixes.

**How it showed.** Saving 58% of the disks again at once failed in 7 runs of 8, with the advice to drop a table.

**Cause.** Both early verdicts of bug 846 counted only the space that was free already.

**Fix.** The most that a job could have includes retired tables, until 15 s after they are purged.

**Test.** `a_save_may_use_the_room_of_a_table_that_was_just_dropped` in `tools/reproductions/space.py`.

**Cost.** In those seconds, a job that cannot fit may fail late.
