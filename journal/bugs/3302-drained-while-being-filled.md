# A worker that was drained while it was being filled never exited

Bug 3302, found by an independent model tester of disks. 0.4.0 has it too.

**How it showed.** In 2 of 16 drains of a worker that had just been added, it was removed, joined again under a new id, and was filled again.

**Cause.** It reported an empty folder while fetches were queued and none was running. One of them then finished, so it took its removal for one in its absence.

**Fix.** A worker is not empty while a fetch waits for its first try. And a draining worker fetches nothing for a move, since one can be logged just after its drain. The leader gives such a file another target.

**Test.** `a_worker_that_is_drained_just_as_it_is_filled_leaves_with_an_empty_folder` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** None.
