# A join that a restart replayed counted as a replacement

Bug 814, found by an independent model tester of membership.

**How it showed.** After a rolling restart, a stopped member was removed within 16 s and not after 5 minutes.

**Cause.** A restart replays old changes of the membership, and each join was stamped with the present.

**Fix.** A restarted worker counts no join until it has had a session, which it gets only once it has caught up.

**Test.** `a_join_that_a_restart_replays_replaces_nobody` in `crates/control/control/tests/scenarios/departures.rs`, which failed
before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** A leader that restarted just after a real replacement waits the longer time.
