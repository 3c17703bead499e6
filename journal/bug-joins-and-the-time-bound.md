# A job with joins can outlast the promised time bound

Bug 151, a lead of the audit of `bdc434ae`. It is open.

**How it shows.** Promise 4.3 allows a self-join of 8 million rows about 19 min. The scheduler allows it about 4 h.

**Cause.** The planner's `work_factor` counts each join as a grouping set, and multiplies the input by the growth that it estimates for the joins.

**Why it is open.** A join's work can grow with the square of its input, so no scheduler can finish every join within a bound that is linear in the
input. The promise could only be kept by failing jobs that advance steadily and now give the right answer, and no option would let a user run them.
That is worse than the bug. Such a job still ends within its longer bound, and can be cancelled.

**Test.** `a_join_does_not_lengthen_the_time_bound` in `crates/query/exec/tests/jobs/main.rs` is expected to fail.

**Cost.** None, as there is no fix.
