# A removal that had failed later removed a live worker

Bug 815, found by an independent model tester who followed up leads.

**How it showed.** `cluster remove` timed out beside a dead learner. The member came back, and was removed when the next worker
joined.

**Cause.** The check counted the learner and consensus did not, so the request waited in consensus, where nobody withdrew it.

**Fix.** A learner that is down counts for no drain or removal. And [one review](../one-rule-for-leaving.md) makes all requests
again at every tick, so an order lasts only while its caller waits and its checks hold.

**Test.** `a_dead_learner_does_not_make_up_for_a_voter` in `crates/control/control/tests/scenarios/departures.rs`, which failed
before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** A removal starts up to 100 ms later.
