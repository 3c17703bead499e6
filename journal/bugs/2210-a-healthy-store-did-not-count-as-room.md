# A healthy spill store did not count as room

Bugs 2210 and 2345, found by independent model testers of the operator's tools and of the limits.

**How they showed.** A job whose shuffle was over 64 times the disks was refused, although the store would have taken it. A printed query ran in passes, and the same one with `--save` did not.

**Cause.** The planner asked for the disk of one pass without looking at the store. The leader hid the store from a small query's scheduler, so that it would save no run there, and the rule for passes read the same setting.

**Fix.** Beside a usable store, a job asks for disk only for its files. A scheduler keeps apart whether its runs may overflow and whether it may save them.

**Test.** `tools/reproductions/overflow.py`.

**Cost.** Such jobs no longer queue for each other's disks, so more of their runs may go to the store. One whose store then fails may not fit, and fails later than it would have been refused.
