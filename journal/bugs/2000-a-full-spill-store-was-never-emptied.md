# A full spill store was never emptied, and kept workers from starting

Bug 2000 and 2201, found by an independent model tester of the shuffle, and by one of the operator's tools.

**How it showed.** One job filled the store and succeeded. Its objects stayed, and every worker that restarted exited with "cannot be written".

**Cause.** One flag described the store. A refused write began an outage, which only a successful write ended, and nothing was deleted or swept during one. The check at the start took a full store for a wrong setting.

**Fix.** [Reads and writes are judged apart, and deleting has its own thread](../health-of-a-spill-store.md). The leader always sweeps. A worker starts beside a store that is full.

**Test.** `a_store_that_one_job_has_filled_is_emptied_when_that_job_ends` in `tools/reproductions/full_stores.py`.

**Cost.** One more thread in a worker with a store. Keys that may list and delete but not write no longer stop a worker if the store has runs, since some stores enforce a quota in that way. The worker logs an error.
