# A trusted copy stopped announcing its epoch when it restarted

Bug 1011, found by an independent model tester of the fixes for old disks.

**How it showed.** A member that had been cut off never learned of the copy, and later let the original vote. A confirmed save was
lost.

**Cause.** In the fix of bug 802, only the trusted process announced the epoch.

**Fix.** A trusted epoch has a number from 2^31 on, and a worker that has such an epoch announces it at every start.

**Test.** The cases of this number in `tools/reproductions/vouching.py`, and
`an_original_does_not_vote_away_what_its_trusted_copy_committed` in `crates/control/consensus/tests/log`.

**Cost.** One query to each member at each later start of that worker. No format changes.
