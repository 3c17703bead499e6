# An old folder voted after its copy had been trusted

Bug 802, found by an independent model tester of membership.

**How it showed.** A copy ran on a standby with `--trust-disk`. The original then returned, voted at once, and lost a save.

**Cause.** A trusted disk continued its recovery epoch, so the original's restart marker stayed valid. Without a stored claim it
even went back to the first epoch, so its own next restart was rejected.

**Fix.** A trusted start begins a new epoch, and repeats a recovery query to each member until that has recorded it. A member that
never hears from the copy, or from anyone who has, still cannot know, and the manual says so.

**Test.** `an_original_does_not_vote_away_what_its_trusted_copy_committed` and
`a_disk_that_was_trusted_once_can_restart_in_a_bare_majority` in `crates/control/consensus/tests/log`.

**Cost.** Four messages a second from a trusted worker to each member that has not answered. No format changed.
