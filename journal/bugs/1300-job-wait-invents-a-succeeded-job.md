# `job wait` told of a succeeded job where no job had run

Bug 1300, found by the history checker, in a run of CI that it failed.

**How it showed.** `just_under_half_are_lost_with_the_leader` reported eight results "confirmed with fewer than two copies". Each was a `job wait` that exited with 1, said "job … succeeded, but its result was not delivered", and gave `job_state` as `succeeded`. No data was lost. The four killed workers held all three replicas of a file that the client reads to plan, so each export had failed before it had a job. That needs one of 84 sets of holders to be one of 4, which is why the test nearly always passed.

**Cause.** To follow a statement that has no job, `job wait` made up a succeeded job and kept it as its report. The message and the JSON were then derived from that. The change that derives exit codes from one outcome brought this in: 0.3.0 refused to wait for such a statement.

**Fix.** `job wait` keeps the report that `job show` gives, whose `job_state` is `null`.

**What failed.** The first guess, from the checker's words, was a save that had lost its replicas. All eight messages named one file, which only an input could be.

**Test.** `job_wait_tells_of_a_statement_that_failed_before_any_job` in `tools/reproductions/outcomes.py`. The history test and its checker are unchanged.

**Cost.** None.
