# After a rack has been away for over a minute, the cluster cannot save

Bug 3001, found by an independent model tester of the core.

**How it showed.** One rack of four was paused for 80 s, on disks three quarters full of small tables. After its return only that rack had room, and a save of 7 MiB failed.

**Cause.** Repair gives the rack up after 60 s, and forgets its stand-ins. The rack deletes its replicas as surplus, and rebalancing skips small tables. [The fix of 2492](2492-a-rack-that-returned-stayed-empty.md) covers only shorter absences.

**Not fixed.** No fix has been tried. Rebalancing by each disk's total use would fix this and 3002.

**Test.** `a_cluster_can_save_after_a_rack_was_away_for_80_s` in `tools/reproductions/slow_open_repair.py` is expected to fail.
