# A job that began on half of the fleet stayed slow

Bug 1156. Two seeds of `many_lasting_broken_links_are_found_together`, 10 and 56, showed it and then passed because their draws changed. A model fixer found it again in seed 230.

**How it showed.** Ten workers ran 160 merges for 78 virtual seconds, while 90 were idle.

**Cause.** The job began before the removed workers had rejoined, so each row of its inner merge level had five workers for batches of ten tasks. Later workers joined only a row
with under half of that.

**Fix.** They join until the row has a worker for each task of a batch.

**Test.** `a_job_that_began_on_half_of_the_fleet_is_not_held_back_by_its_inner_merge_level` in `crates/control/scheduler/tests/faults`. It takes 6.4 virtual seconds, against 10.9
without the fix and 5.5 on a whole fleet.

**Cost.** Such a worker holds none of its merges' input, and fetches all of it.
