# A new leader does not give a returning worker its places back

Bug 3002, found by an independent model tester of the core.

**How it showed.** A rack was paused for under a minute, and the leader restarted meanwhile. Between 9 and 44 replicas stayed elsewhere. Saves still worked.

**Cause.** Stand-ins are only in the leader's memory, which holds at most 16,384.

**Fix.** An absent holder stays listed beside its stand-in, so the catalog has all that an undo needs. See [the ledger](../ledger-of-disk-space.md).

**Test.** `a_rack_gets_its_places_back_although_the_leader_has_changed` in `tools/reproductions/slow_repair.py`, and `a_new_leader_gives_returning_holders_their_places_back_and_copies_nothing` in `crates/control/control/tests/scenarios/ledger.rs`.

**Still open.** On the last build that case failed in two runs of four, with 5 and 8 replicas elsewhere, where it had been 9 to 44. In the logged runs every stand-in was dropped at once, but rebalancing planned 6 to 16 moves 3 s later, and in two of them five more after that.
It probably judges shares before the dropped stand-ins show as surplus or free space. No fix was tried, and the case is marked as racy.

**Cost.** A list has room for four holders. One that is displaced by a fifth gets its share back by copies.
