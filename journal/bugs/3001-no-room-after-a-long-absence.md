# After a rack has been away for over a minute, the cluster cannot save

Bug 3001, found by an independent model tester of the core.

**How it showed.** One rack of four was paused for 80 s, on disks three quarters full of small tables. After its return only that rack had room, and a save of 7 MiB failed.

**Cause.** Repair gives the rack up after 60 s, and forgets its stand-ins. The rack deletes its replicas as surplus, and rebalancing skips small tables. [The fix of 2492](2492-a-rack-that-returned-stayed-empty.md) covers only shorter absences.

**Fix.** Rebalancing judges all tables together, by the shares of [the ledger](../ledger-of-disk-space.md).

**Test.** `a_cluster_can_save_after_a_rack_was_away_for_80_s` in `tools/reproductions/slow_repair.py`, and `a_new_worker_gets_its_share_of_many_small_tables` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** A table that was saved while a worker was away is not spread to it, unless that worker has under 60% of its share of all tables.
