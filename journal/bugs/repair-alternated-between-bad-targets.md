# Repair alternated between two targets that could store nothing

Bug 813, found by an independent model tester of membership.

**How it showed.** With two workers out of inodes, files of a dead member kept two replicas although a third worker had room.

**Cause.** Only the latest failure was known, and targets were chosen in a fixed order.

**Fix.** After a failure, the next target is the next suitable member by id, in a circle. The logged move is the only state.

**Test.** `repair_gets_past_any_number_of_targets_that_fail` in `crates/control/control/tests/scenarios/departures.rs`, which
failed before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** A file whose first target failed may land outside the usual copysets.

**Rejected.** A list of failed targets for each file would grow with files times workers.
