# Repair took the room of jobs and saves

Bug 2400, found by a model tester of 66 machines under faults, and by an independent one of saved tables.

**How it showed.** A third of the machines were away for 25 s, and a night of 18 s took 110. While one rack of four was away, a save of 7 MiB failed.

**Cause.** Repair filled each disk up to the reserve of the log. Its moves went on after the holder had returned, which then deleted its own replicas, slowly.

**Fix.** [Copies that are not urgent leave room, and are undone when their holder returns](../room-for-repair.md).

**Test.** `tools/reproductions/pauses.py`, `repair_leaves_room_for_new_saves` in `racks.py`, and `crates/control/control/tests/scenarios/room.rs`.

**Cost.** On full disks, files keep two replicas until the absent workers are given up, which takes one to five minutes. A returning holder reads each replica that it gets back.
