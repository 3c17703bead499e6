# One broken link between followers held up a drain

Bug 810, found by an independent model tester who followed up leads.

**How it showed.** The others had every file within seconds, but the worker kept its replicas until the link was back.

**Cause.** A worker asked each holder over its own link to verify a replica before it deleted its own.

**Fix.** The leader passes on the requests and the answers, and keeps no state for them. A request is repeated every 2 s under one
ticket until it is answered, its holder dies, or the session ends.

**Test.** `a_drain_needs_no_link_between_followers_and_still_finds_damage` in
`crates/control/control/tests/scenarios/departures.rs`, which failed before the fix, and the case of this number in
`tools/reproductions/leaving.py`.

**Cost.** Four small control messages for each holder of a deleted replica, in format 13. A holder verifies one file at a time.
Until an upgrade is finalized, the direct calls are used.

**Rejected.** Falling back to the leader after a direct call has failed would cost a timeout for every file.
