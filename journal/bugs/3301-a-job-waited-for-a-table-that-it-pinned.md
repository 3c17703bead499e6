# A job waited for the space of a table that only it pinned

Bug 3301, found by an independent model tester of [the waiting](../waiting-for-the-absent.md) that caused it. It was never released.

**How it showed.** A job on small disks read a table that was replaced a second later. It did nothing for 45 s, and failed its limit of 40 s.

**Cause.** The space of replaced tables was awaited as long as that of absent members, and included the versions that open jobs read.

**Fix.** Without absent members, a job waits for room only as long as it has run, between 5 and 20 s. The ledger leaves out the versions that open jobs pin.

**Test.** `files_that_are_never_deleted_hold_up_a_job_only_briefly` in the scheduler's `tests/faults/waiting.rs`.

**Cost.** A job goes into passes if deletions take longer than that.
