# A store that took only small objects held a job for ever

Bug 2001 and 2204, found by an independent model tester of the shuffle, and by one of the operator's tools.

**How it showed.** A job that takes 2 s without a store failed at its time limit beside one that refused large writes.

**Cause.** A check of 65 bytes ended each outage, so none lasted the 30 s after which the store is given up.

**Fix.** [A check only lets jobs try again](../health-of-a-spill-store.md). The outage keeps its deadline until a request as large as the failed one succeeds.

**Test.** `a_job_goes_on_in_passes_if_the_store_takes_only_small_objects` in `tools/reproductions/full_stores.py`, and the tests in `crates/data/spill-store/src/health.rs`.

**Cost.** After an outage of over 30 s, a worker writes nothing to the store for at least 30 s more, even if it is back.
