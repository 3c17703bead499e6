# A backup of a sole member of 0.2 led alone

Bug 806, found by an independent model tester of the known issues.

**How it showed.** It served an old table while the members that had joined later were off.

**Cause.** It took five seconds of silence as proof that its cluster had never grown.

**Fix.** Such a log waits for a call from its cluster, or for `--trust-disk`, which a local cluster of one passes itself. The
guesses from seeds and silence are deleted.

**Test.** `a_copy_of_a_sole_member_that_has_no_seeds_does_not_lead_by_itself` in `crates/control/consensus/tests/log`, and the
case in `tools/reproductions/old_disks.py`.

**Cost.** One more step in the upgrade of a single worker from 0.2.
