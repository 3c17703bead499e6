# The loss of the leader just after a replacement stalled the cluster

Bug 1012, found by an independent model tester of membership.

**How it showed.** `cluster status` showed three members as up, and the cluster did not survive the loss of its leader.

**Cause.** That of [bug 970](status-dropped-a-member-too-early.md).

**Fix.** The same.

**Test.** `a_cluster_survives_the_loss_of_its_leader_after_a_replacement` in `tools/reproductions`.

**Cost.** None.
