# Last replicas waited for a slow or hung disk

Bug 2496, found by an independent model tester of saved tables. Another suspected the case of a hung disk.

**How it showed.** 15 s after a death, files still had one replica, while four healthy workers were idle.

**Cause.** Repair chose targets without regard to speed, and kept one for ten minutes. A target also fetched one file at a time, so a file from a slow source held up all behind it.

**Fix.** Slow workers come late among targets. If a target finishes nothing for 3 s, plus the time of its largest file at 2 MiB/s, all its urgent files get other targets and it is avoided. An urgent fetch from another source starts beside one that has taken a second.

**Test.** `a_last_replica_is_not_copied_to_a_slow_disk` in `tools/reproductions/placement.py`, and `last_replicas_do_not_wait_for_a_target_whose_disk_hangs` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** A file from a slow source that is not marked so can be fetched three times. A worker runs up to four urgent fetches at once. A hung target still delays its files once, by 16 s if they have 27 MB.
