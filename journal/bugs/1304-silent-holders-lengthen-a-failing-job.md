# Silent holders kept a doomed job for another 40 s

Bug 1304, found by the developer, who forced the trigger of [bug 1300](1300-job-wait-invents-a-succeeded-job.md) in the history checker.

**How it showed.** With all three holders of the input paused, a call took 145 s, of the 150 s that the checker allows. With the holders killed, it took 109 s.

**Cause.** After [its wait of 90 s](holders-that-restart.md), a task keeps 12 retries, which are meant to take 12 s. Each attempt also waits 2.3 s for holders that are declared dead and silent.

**Fix.** After an outage, a failed attempt counts once more for each second that it took, up to four times.

**Test.** `silent_holders_that_are_no_longer_awaited_fail_a_job_as_soon_as_dead_ones` in `crates/control/scheduler/tests/faults/losses.rs`.

**Cost.** None.
