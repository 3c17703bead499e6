# A job with joins can outlast the promised time bound

Bug 151, a lead of the audit of `bdc434ae`. It was open in 0.2.1.

**How it shows.** Promise 4.3 allows a self-join of 8 million rows about 19 min. The scheduler allows it about 4 h.

**Cause.** The planner's `work_factor` counts each join as a grouping set, and multiplies the input by the growth that it estimates for the joins.

**Why it stayed open.** A join's work can grow with the square of its input, so no scheduler can finish every join within a bound that is linear in the
input. The promise could only be kept by failing jobs that advance steadily and now give the right answer, and no option would let a user run them.
That is worse than the bug. Such a job still ends within its longer bound, and can be cancelled.

**Fix.** The missing option was the whole problem. The planner now writes the limit into the plan, so it is the same under every leader and for any
number of workers. `EXPLAIN` shows it, `--time-limit` replaces it, and promise 4.3 names it. The timeouts of attempts grow with a raised limit.

**Test.** `the_time_limit_grows_with_a_joins_work_and_is_shown` and `a_job_fails_at_the_time_limit_that_it_was_given`.

**Cost.** A join whose work is underestimated by far can still reach its limit. The user can now run it with a higher one.
