# A cluster whose workers all had new addresses waited for ever

Bug 136 of the audit of `bdc434ae`.

**How it showed.** Every data folder was started at a new address, with those addresses as `--peers`. No leader was ever elected, and clients were
advised to use `--trust-disk`.

**Cause.** Workers called only the addresses in the membership, which only a leader can change. They sent join requests to their `--peers`, but a
worker with no leader ignored those.

**Fix.** A worker with no leader takes a member's address from its join request. A seed also passes each request on to eight other members that have moved,
because the worker with the longest log must reach a majority, and may not be a seed. The rules for voting are unchanged.
A new leader serves no client for up to 5 s while it knows of an outdated address, because the first query otherwise found no replica.

**Test.** `a_cluster_whose_workers_all_have_new_addresses_elects_a_leader_and_records_them` in `crates/control/consensus/tests/log/membership.rs`,
and `a_cluster_whose_workers_have_all_moved_comes_back` in `tools/reproductions/saved.py`.

**Cost.** No format changes. Each worker learns about eight addresses a second, so by calculation 800 workers need a minute or two.
