# A disk that is lost just as two workers become three stops the cluster

Bug 146. Found while checking the fixes for 0.2.1, and still open.

**How it showed.** Seeds 1722 and 4272 of the first 8,000 of `the_log_never_forks_when_writes_take_seconds` never had a leader again. A cluster of two had admitted a
third worker. Its leader applied the end of that change and then lost its disk, before both others had recorded that the change was committed. No log forked.

**Cause.** `raft-rs` switches to a membership when it applies the entry, and not when it appends it. So the others still need a majority of the two old voters, and
[two workers do not survive the loss of a disk](old-disks.md). The gap lasts for one message and one write, which only slow disks make long.

**Fix.** None has been tried. A survivor would have to act on an entry that it does not know to be committed, which changes the rule that elections and recovery rest on.
Nothing is deleted meanwhile, and `tidewater recover` exports the tables.

**Test.** `expected_failure_three_workers_survive_a_lost_disk_as_soon_as_the_third_votes` in `crates/control/consensus/tests/log/membership.rs`.

**Cost.** None.
