# A job that losses took to its time limit did not mention them

Bug 1181, found by a model developer while measuring bug 889.

**How it showed.** After 271 restarts of its workers, a job failed with "the distinct task for range 5 on w6 had been running for 2 s". Promise 4.3 says that a failure names its cause.

**Cause.** The message described only the oldest attempt and the last one to fail. An attempt that is lost with its worker does not count as failed.

**Fix.** The message also says how often workers were lost.

**Test.** `a_job_that_losses_take_to_its_time_limit_says_so` in `crates/control/scheduler/tests/faults/losses.rs`.

**Cost.** None.
