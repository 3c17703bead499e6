# A drain that began during a save never ended

Bug 809, found by an independent model tester of membership.

**How it showed.** The only worker of one of three racks was drained while the first table was saved, and stayed draining for
ever.

**Cause.** The check of a drain saw no table yet. Repair then let no file go below the number of domains that it had.

**Fix.** A file needs as many replicas as the domains that stay, and at least two. The check refuses a drain that would lower this
for a table that exists.

**Test.** `a_drain_that_was_accepted_during_a_save_ends` in `crates/control/control/tests/scenarios/departures.rs`, which failed
before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** Such a table ends with two replicas, as if it had been saved just after the drain.
