# A change of one worker's release or memory voided the restart markers

Bug 100 of the audit of `bdc434ae`.

**How it showed.** Two workers of three did not form a majority after restarts of only their processes. A worker that restarted with a new release
while another was down took 9 s to rejoin.

**Cause.** Every membership change raised the membership's version, which voids the claims of the workers that were not running. The upgraded worker
also voided its own claim, by asking for its new record before the claim was confirmed.

**Fix.** From cluster version 11 on, a change that leaves the workers, their addresses and their votes as they are keeps the version. In every
version, a worker with a claim waits up to 2 s for it to be confirmed before it asks for a new record.

**Test.** `a_marker_stays_valid_when_another_worker_changes_its_details` and `a_worker_that_is_upgraded_while_another_is_down_keeps_its_marker` in
`crates/control/consensus/tests/log/restarts.rs`.

**Cost.** The first part is in format version 11, and takes effect only after `cluster finalize`. So during the upgrade from 0.2.0 itself, one
worker's new record still voids the marker of another that is stopped at that moment.
