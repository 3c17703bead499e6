# Repair waits for any job that was open at a death

Bug 3003, found by an independent model tester of the core.

**How it showed.** 75 s after a death, no file had been copied, while a job of low priority read an external file. Promise 2.9 says that repair begins after 10 s.

**Cause.** `Repair::is_due` waits 5 minutes while a job from before the death is open, whatever that job needs. Files with one replica left do not wait. 0.4.0 does the same.

**Not fixed.** No fix has been tried. The wait is deliberate, but it could end once the job has redone what it lost.

**Test.** `repair_does_not_wait_for_a_job_that_reads_no_replica` in `tools/reproductions/slow_open_repair.py` is expected to fail.
