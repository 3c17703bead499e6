# Replicas that came to share a failure domain were never moved apart

Bug 4 of the audit of `bdc434ae`.

**How it showed.** A worker was restarted in the failure domain of another holder, as when its folder moves to another machine or racks are
labelled later. `table list` went on counting every replica, and the loss of that one machine lost the table.

**Cause.** Repair and the list of tables counted holders, and not their failure domains.

**Fix.** Both count one holder in each failure domain (`Members::one_per_domain`). The other holder stays listed and readable until the log
entry that adds its replacement. A file that is left in one domain is repaired first, as a last replica is, and a drain waits for the same
count.

**Test.** `replicas_move_apart_when_their_holders_come_to_share_a_failure_domain` and `replicas_in_one_failure_domain_are_listed_as_one` in
`crates/control/control/tests/scenarios/repair.rs`.

**Cost.** A pass of repair and the list of tables look up each holder's failure domain. Relabelling workers now moves data, and `table list`
shows fewer replicas until it has.
