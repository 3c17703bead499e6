# The smallest cluster that may change

**Problem.** Two bugs came from clusters that grew. [A backup of a sole member](bugs/copy-of-a-sole-member-led-alone.md) led alone, and confirmed saves that the real cluster never got.
[Two members that were becoming three](bugs/disk-lost-as-two-become-three.md) stopped for good if a disk was lost at that moment.

| Option | Verdict |
|---|---|
| A sole member needs `--trust-disk` after each reboot | Safe, but a cluster of one would not survive a power cut by itself |
| A cluster gets a new id when it grows | The backup still leads under the old id, and clients are not pinned by default |
| **One or two members for ever, or never fewer than three** | Chosen. A log with one member is then never a copy from a larger cluster |

The leader refuses a join, a drain or a removal that would break the rule. The catalog checks a drain again when it applies it, because two can be on their way at once.
Consensus postpones any removal that would leave fewer than three *voters*, since a member that has just joined may not vote yet. An empty disk at a member's address still replaces it, which leaves the count as it is.

Spark's workers arrive one at a time, and may dwindle to one. Their cluster is founded as *temporary*, as is that of `run`, and its leader refuses every save. This is in the membership, and not a flag of the workers,
because a restart without the flag would turn a cluster that had grown from one into one that saves tables. The cluster of `demo` was made temporary too at first, which broke it, since it saves its totals.

**Wrong guess.** The plan was to delete all the code for copies of a sole member. But clusters that grew from one under 0.2 exist, and so do their backups. Without that code, such a backup would lead at once even
beside its running cluster, which is worse than 0.2.1. So a sole member whose log has a format of 0.2 still listens for 5 s, and `Diverged` stays. Its queries to its `--peers` became a count, since it can no longer admit them.
A cluster of one leaves that format at its first start, and from then on leads at once after a reboot: `cluster up` took 5.2 s on a folder of 0.2.1, and 0.1 s the next time.

**What remains.** Such a backup of 0.2, with no other `--peers` and with every other member off, is byte for byte a stored cluster of one, which must open. The changelog says to delete those backups.

**Tests.** `a_cluster_of_one_or_two_admits_nobody`, `removals_wait_while_they_would_leave_fewer_than_three_voters`, `no_drain_or_removal_leaves_fewer_than_three_workers` and
`a_temporary_cluster_grows_from_one_and_saves_nothing`. The random fault tests found their clusters of two as temporary ones, so they still grow.
