# The logs of a failed recovery vouched for a later one

Bug 1151, found by a model fixer while fixing bug 1008.

**How it showed.** With member A down, the cluster stopped, and `recover` collected B and exited with 1. B and C then ran again, confirmed a save, and were lost.
`recover` of A into the same output exited with 0 and the old table.

**Cause.** Runs added up unless something showed that the cluster had run in between. Nothing need show that: A's folder and the output are the same as if the cluster had stayed down.

**Fix.** The missing fact comes from the operator. Only a run's own logs count, and with `--stopped-since TIME` those that were collected since. Merged outputs are still verified and assembled.
[The options](../recover-success.md#which-runs-add-up) say why it is a time.

**Test.** `an_abandoned_recovery_does_not_vouch_for_a_member_that_stayed_down` in `tools/reproductions/vouching.py`, and
`the_newest_log_wins_and_a_stale_one_alone_is_not_passed_off_as_current` in `crates/programs/cli/tests/durability/recovery.rs`.

**Cost.** The loop over machines in the manual of 0.3.0 exits with 1, and fills `unconfirmed/`, until it passes the option. A collecting machine's clock that is behind can do the same.
A false time defeats the check, and so does a clock that was ahead by more than the time between the two recoveries.

**What failed.** The bug was first held to have no fix, on the premise that the old loop had to succeed unchanged.
