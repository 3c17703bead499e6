# A save failed on full disks although others were empty

Bug 2494, found by an independent model tester of saved tables.

**How it showed.** A save of 160 KiB failed 24 times on a full cluster to which four empty machines had been added.

**Cause.** Saves were placed by the room that queries have, which includes a part of the reserve. And the writer always kept a replica, so a task on a full worker always failed.

**Fix.** Saves are placed by [the ledger](../ledger-of-disk-space.md), and a writer without room only sends.

**Test.** `a_small_job_saves_on_the_workers_that_have_room` in `tools/reproductions/placement.py`.

**Cost.** A file gets only two replicas while no third failure domain has room. Repair adds the third.
