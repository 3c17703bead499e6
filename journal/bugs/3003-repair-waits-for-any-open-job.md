# Repair waits for any job that was open at a death

Bug 3003, found by an independent model tester of the core.

**How it showed.** 75 s after a death, no file had been copied, while a job of low priority read an external file. Promise 2.9 says that repair begins after 10 s.

**Cause.** `Repair::is_due` waits 5 minutes while a job from before the death is open, whatever that job needs. Files with one replica left do not wait. 0.4.0 does the same.

**Fix.** The wait is gone. Repair is throttled while jobs run, and leaves them their room. Waiting only until a job has redone its losses was not built, since the promise has no such exception.

**Test.** `repair_does_not_wait_for_a_job_that_reads_no_replica` in `tools/reproductions/slow_repair.py`, and `repair_begins_beside_the_job_that_a_death_interrupted_and_is_throttled` in the scenarios.

**Cost.** From 10 s after a death, each target spends a tenth of its time, or 4 MiB/s if that is more, reading from the dead worker's partners. Those may still be redoing its maps. This was not timed.
