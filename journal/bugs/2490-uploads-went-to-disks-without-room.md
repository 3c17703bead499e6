# An upload went to disks that had no room for its file

Bug 2490, found by an independent model tester of saved tables.

**How it showed.** `table put` of 3.3 MiB failed after 12 s, while four of twelve disks were empty and the others had 1.5 MiB.

**Cause.** The leader offered any worker with any room. It was told neither the file's size nor who had refused it.

**Fix.** A request for holders has both, and [the ledger](../ledger-of-disk-space.md) counts the files that it has just placed.

**Test.** `an_upload_passes_over_workers_that_have_no_room_for_its_file` in `tools/reproductions/placement.py`, and `an_upload_goes_to_the_disks_that_have_room_for_it_and_counts_its_own_files` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** Two optional fields of format 15. A client of 0.4.0 sends neither, so its files only avoid disks that are much fuller than most.
