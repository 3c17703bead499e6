# Two drains were accepted although their replicas did not fit together

Bug 818, found by an independent model tester of membership.

**How it showed.** Neither ended, and they filled the other three disks.

**Cause.** The check reserved room only for one replica of each file of the new worker.

**Fix.** It reserves room for every replica that such a file lacks on the members that stay, whichever drain it belongs to. A
drain waits until any earlier one has been applied.

**Test.** `of_two_drains_that_do_not_fit_together_one_is_refused` in `crates/control/control/tests/scenarios/departures.rs`, which
failed before the fix, and the case of this number in `tools/reproductions/leaving.py`.

**Cost.** A replica that has arrived and is not listed yet is counted twice, so a second drain that barely fits may be refused
until the first has ended.
