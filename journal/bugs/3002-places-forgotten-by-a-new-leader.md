# A new leader does not give a returning worker its places back

Bug 3002, found by an independent model tester of the core.

**How it showed.** A rack was paused for under a minute, and the leader restarted meanwhile. Between 9 and 44 replicas stayed elsewhere. Saves still worked.

**Cause.** Stand-ins are only in the leader's memory, which holds at most 16,384.

**Not fixed.** No fix has been tried. See [3001](3001-no-room-after-a-long-absence.md).

**Test.** `a_rack_gets_its_places_back_although_the_leader_has_changed` in `tools/reproductions/slow_open_repair.py` is expected to fail.
