# An upload was given up just before its rebooted holders were back

Bug 1000, found by a model developer in seed 28 of the simulator's `workers_that_are_asked_to_stop_keep_every_promise`.

**How it showed.** Two of nine workers lost power and were back at once, while a third was stopped. An upload that had stored files on
both was refused 12 s later. Nothing was lost.

**Cause.** A worker that reboots beside a dead member is silent for at least 8 s. The last check gave up after one wait of 10 s.

**Fix.** The first timeout makes the client ask again, and only a later one gives the upload up. Holders that lack a file still end it at once.

**Test.** That seed failed before the fix. `an_upload_waits_for_holders_that_are_silent_as_long_as_after_a_reboot` in
`crates/control/control/tests/scenarios/tables.rs` scripts it.

**Cost.** An upload whose holders are really dead fails after 20 s and not 10 s.
