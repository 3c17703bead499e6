# Founders with empty disks founded a second cluster, or waited for ever

Bug 35 of the audit of `bdc434ae`.

**How it showed.** The three founders of seven workers were replaced together, and founded a new cluster beside the live one. So did the
drained founders of a local cluster at the next `cluster up`. A member whose disk was replaced after every founder had been retired never
rejoined.

**Cause.** A worker with an empty disk listened only to its `--peers`, and founded a cluster as soon as all of them were empty. It ignored
the cluster that kept calling its address. The simulator had found the last case, and had been changed to avoid it.

**Fix.** A worker listens for 5 s before it founds a cluster or tells a founder that it is empty, and does neither once a cluster has called
it. If its peers are silent for 2 s, it asks the caller to admit it, unless its folder names another cluster. A local cluster's workers get
the members as peers once any folder names the cluster, and a new local cluster does not wait. No wait can find a cluster that is switched
off, so `node` now honours `--cluster-id` too. The simulator again leaves every worker's `--peers` as they are.

**Test.** `founders_that_all_lose_their_disks_rejoin_the_cluster_that_still_runs`,
`founders_found_nothing_while_a_cluster_without_a_majority_calls_any_of_them` and `a_wiped_member_rejoins_after_every_founder_was_retired`
in `crates/control/consensus/tests/log/membership.rs`, and `a_local_cluster_grows_again_after_its_founders_were_drained` in
`tools/reproductions/saved.py`.

**Cost.** Founding a cluster with `tidewater node` takes 5 s longer. To found a new one at the addresses of an old one, stop all the old
workers first. A `cluster-id` in the shared part of a settings file, or `TIDEWATER_CLUSTER_ID`, now applies to workers too, and must be
removed to found a new cluster.

**Drained founders.** A cluster does not call a worker that has left. So founders that were drained and then restarted, as by a reboot,
still founded a second cluster. A folder that records a drain now only joins, and is refused if it has no peer to ask. To found a cluster
with it, empty it first. The test is `a_drained_founder_never_founds_another_cluster` in `crates/control/data-folder/src/startup.rs`.

**Retired and emptied founders.** Each worker now calls those of its `--peers` that are not members, every 1.5 s, with or without a leader. A retired
founder that returns with an empty folder therefore joins. The test is `founders_that_were_all_retired_and_emptied_rejoin_the_cluster`. This needs no
format, so it works before `cluster finalize`. Its cost is that an address must be taken out of every worker's `--peers` before another cluster uses it.
Keeping retired addresses in the log was rejected, because nothing could then free one.

**What cannot be fixed.** Suppose that every founder has an empty folder, and that every worker which knows their addresses is off or cut off. The founders then have
the same folders, flags and messages as on the day when the cluster was first founded, for as long as they wait. A rule that founds a cluster on that day
must found one now. Only the operator can tell the two apart, with `--cluster-id`. Requiring a flag to found a cluster would break every existing
deployment, and a flag that stays in a unit file would change nothing. The same holds if no worker lists the retired founders any more: that is how
machines are handed to a new cluster on purpose. `expected_failure_emptied_founders_found_nothing_while_every_other_member_is_off` shows it.

Two other sources of evidence were looked at, and neither closes the gap. A restart marker lies outside the data folder, but a reboot or a new machine has none, and it
also outlives a cluster that was deleted on purpose. The old members' calls do reach the second cluster once they are back, but it may have confirmed saves by then,
and giving way would lose those. Each cluster ignores the other's messages, so neither deletes the other's files.
