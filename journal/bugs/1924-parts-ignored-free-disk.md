# Parts of a merge ignored free disk

Bug 1924, found by the developer who timed 800 workers. An independent model tester of the limits showed it on four.

**How it showed.** Four workers' disks filled in each examined night on 800 workers, and they were excluded and their parts merged again. With one disk of 60 MiB beside three of 500, the small one always filled.

**Cause.** A part was sized by speed alone, and an owner ran its merges whatever room it had. Where the scheduler did look at free space, each of the workers that share a disk counted all of it, by a figure that is up to a second old.

**Fix.** A worker's room is its share of its disk, less the runs that it has made since the figure changed. A part keeps within 0.8 of the room that the map will leave. If that is too little everywhere, the disks are overfilled alike.
The size of merged runs is only a guess then, and other jobs write too. So an owner that lacks room for three more merges has others run them, and one that lacks room for its ranges' output loses its part, provided that half of the slots have room.

A writer of a result also slept 1.5 s when a target refused for lack of space, as if that had died. It now fails at once.

**Test.** `an_owner_gets_no_part_that_its_disk_cannot_hold` in `tools/reproductions/space.py`, `owners_that_share_a_small_disk_get_small_parts_and_others_merge_what_no_longer_fits` in the scheduler's `tests/faults/capacity.rs`, and the unit tests of `bounds.rs` and `writer.rs`.

**Cost.** None while disks have room. The rows of a merge that leaves its owner cross the network twice. Workers that join during a job are not known to share a disk.
