# A new leader declared distant workers dead

Bug 1926, found by a model reader of [an earlier fix](../connecting-after-an-election.md).

**How it showed.** A worker behind a link that delays packets missed the second that a new leader gives it.

**Cause.** A report takes two new connections and the term's first entry, which is about five round trips.

**Fix.** The worker's process answers the leader's hello after two. From that first answer it has the usual 3 s. A dead or paused worker gives none, so it is declared dead as early as before.

**Test.** `a_new_leader_waits_for_a_worker_that_has_answered_its_call` in `crates/control/control/tests/scenarios/members.rs`. With real processes and one worker behind a relay with a round trip of 450 ms, the build before declared it dead in three trials of three, and this one in none. Both declared the killed leader dead after 1.1 s.

**Cost.** A worker that answers but cannot report, as with a stalled disk, is declared dead 2 s later. A round trip of over half a second is still too long.
