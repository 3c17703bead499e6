# A hot range that started late went to one worker

Bug 839, found by an independent model tester of large clusters and network faults.

**How it showed.** On 400 workers, one worker received all the rows of the hub, with no fault.

**Cause.** A range that started while slots were idle was split before anybody knew its size, so its keys were not spread, and a fragment cannot be split again.

**Fix.** Such a range first gets an attempt with an input limit of zero, which only reports its size. The leader then splits it as oversize, or evenly. A range that has been accepted before is known not to be oversize.

**Test.** `a_hot_range_that_starts_beside_idle_slots_is_spread` in `crates/control/scheduler/tests/faults/splitting.rs`. The first case, of seven joins on 400 workers, held once after the fix.

**Cost.** One more round of requests for sizes before such a split.

**What failed.** Spreading in every split was ruled out by reading: it turns each row of a distinct count into a pair for every grouping set.
