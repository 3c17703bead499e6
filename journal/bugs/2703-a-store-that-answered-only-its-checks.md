# A store that answered only its checks held readers for ever

Bug 2703, found by an independent model tester of these fixes.

**How it showed.** The store failed every read of a run, but answered that an absent object is absent. A job that fits without it crawled to its time limit. Release 0.4.0 does the same.

**Cause.** The next check ended a given-up outage of reads within 250 ms, and readers began to wait afresh. Only writes rested.

**Fix.** Reads rest too if it was their outage that lasted.

**Test.** `readers_stop_waiting_for_a_store_that_answers_only_its_checks` in `crates/data/spill-store/src/health.rs`.

**Cost.** After an outage of over 30 s, runs that are read in the next 30 s are recomputed although the store may be back.
