# Files that could not be repaired starved the repair of others

Bug 41 of the audit of `bdc434ae`.

**How it showed.** After one of four workers died, a table with four replicas had nowhere to put its fourth, and newer tables were then
never repaired. Files that were too large for the free disk did the same, and so did files whose copies kept failing.

**Cause.** Each pass began at the oldest file, and stopped after 64 failed searches for a target. Moves that had failed also counted for
ever against their target's limit of 32.

**Fix.** A pass first sorts the possible targets by failure domain and free disk. That shows in a few steps whether a file has any target,
so files without one are skipped and take no place in the pass. Resuming where the last pass stopped would have needed minutes to get past a
large table. A move that its target has reported as failed no longer counts against that target.

**Test.** `files_that_fit_on_no_disk_do_not_hold_up_the_repair_of_others` and `moves_that_keep_failing_do_not_hold_up_the_repair_of_others`
in `crates/control/control/tests/scenarios/repair.rs`.

**Cost.** None.
