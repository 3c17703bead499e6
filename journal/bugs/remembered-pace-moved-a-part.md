# Rows were sent twice because a worker had been slow in an earlier job

**How it showed.** `a_reduce_side_merge_is_exact_and_sends_each_row_once` failed its bound on bytes once under load. The answer was right.

**Cause.** The leader remembers a weak worker's pace for a minute. In the next job, idle workers took that owner's merges and reduce tasks on that memory alone, and the report showed no reason.
Even load did not reproduce it in 42 runs. With one worker's executors paused in bursts, 10 of 40 runs broke the test's bound. None had a speculative attempt, a suspicion or a slow worker.
The failed test's own report was not examined.

**Fix.** A remembered pace takes tasks from an owner only once one of its attempts has needed a speculative one in this job. None of 60 such runs then broke the bound.

**Test.** `an_owner_that_was_weak_in_an_earlier_job_loses_tasks_only_if_it_is_late_in_this_one` in `crates/control/scheduler/tests/faults/capacity.rs`.

**Cost.** An owner that is still weak, and got no map task, is helped only after one of its tasks has taken 0.4 s and longer than the mean.

**What is left.** Tasks still leave an owner without a trace in the report if this job has itself measured it as weak, if its link is weak, or if it has asked for no task for 5 s.
