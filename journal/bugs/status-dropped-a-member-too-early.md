# `cluster status` dropped a member whose vote still counted

Bug 970, found by a model developer, from a test that failed under load.

**How it showed.** A test stopped the next founder as soon as the last had left the status, and the cluster lost its majority.

**Cause.** A member left the list when joint consensus began, and elections still needed a majority of the old voters.

**Fix.** The leader lists it, as `down`, until [the barrier after its removal](drained-worker-left-with-a-needed-vote.md) is
committed. `cluster remove` returns at the same point.

**Test.** `three_members_survive_a_loss_as_soon_as_the_status_lists_no_fourth` in
`crates/control/control/tests/scenarios/healing.rs`.

**Cost.** A removal shows two commits later. For that moment a replaced member is listed beside its replacement.
