# A holder that returned with a failing disk could not be drained

Bug 2700, found by an independent model tester of these fixes.

**How it showed.** It stayed draining for ever, although every file had three replicas elsewhere. The fix of [bug 2400](2400-repair-took-the-room-of-jobs-and-saves.md) caused this, and no release had it.

**Cause.** The move that gave the holder its place back could never finish, and nothing ended a move of a file that has all its replicas.

**Fix.** Such a move is called off once it has failed, and any move is if its target is draining.

**Test.** `a_holder_that_returns_with_a_failing_disk_can_be_drained` in `crates/control/control/tests/scenarios/room.rs`.

**Cost.** None.
