# A table with four replicas kept dead members in the cluster

Bug 819, found by an independent model tester of the known issues.

**How it showed.** Two of five members died and were never removed, so one more loss stopped the cluster.

**Cause.** A dead member waited for another to take each of its replicas, and three members cannot hold four.

**Fix.** A domain whose members have all been given up on no longer counts towards the replicas that a file needs, down to three
domains. The other holders still verify theirs first.

**Test.** `dead_members_go_although_the_others_are_too_few_for_four_replicas` in
`crates/control/control/tests/scenarios/departures.rs`, which failed before the fix, and the case of this number in
`tools/reproductions/leaving.py`.

**Cost.** None. The fourth replica comes back when a fourth domain does.
