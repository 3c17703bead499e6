# A small job waited for a whole task when long jobs had every slot

Found while checking the fixes for 0.2.1.

**How it showed.** With more long jobs than slots, a small job took 7 to 15 s, against promise 4.18.

**Cause.** A job never gave up its only attempt, and a slot that became free went to the long job that had waited longest.

**Fix.** A job that has used under 2 s of slot time may preempt the only attempt of one that has used more, and gets that slot. A job yields so at
most three times between two of its successes.

**Test.** `a_small_job_gets_a_slot_among_more_long_jobs_than_there_are_slots` in `crates/control/control/tests/scenarios/jobs.rs`.

**Cost.** With more jobs than slots, a long task may be started up to four times. Small jobs wait as before once every running job has yielded three
times.
