# A cancelled job waited out an outage of the spill store

Bug 2004, found by an independent model tester of the shuffle.

**How it showed.** The next job, which needed no store, got no slot for 30 s.

**Cause.** A slot's thread could wait for a buffer, for its own uploads, or for the lock of a thread that was evicting to the store. None of these knew of the attempt.

**Fix.** A writer is given a test of whether its blob is still wanted, and makes it every 100 ms. A task's writer asks its attempt. An eviction also asks whether anything else still holds the runs, which covers ended jobs and discarded passes without a message. The wait for the lock ends on a cancel, so another job's eviction does not hold the slot either. A flag on the job's folder was rejected: a job can be dropped and resumed on one worker, and its old group would have kept the flag.

**Test.** `a_cancelled_job_stops_waiting_for_the_store` in `tools/reproductions/full_stores.py`, with a store that resets connections and one that is silent.

**Cost.** None.
